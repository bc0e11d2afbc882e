"""The steps of the script `admin-removal-times-out-behind-import`."""

import sys
import time

from calls_party import abort_setup, exit_with_result
from sdk_program import Program

importer = Program("admin", "admin")
remover = importer if sys.argv[1] == "same" else Program("admin", "admin")
if not remover.run_request("first", "issue", "eve", "100").startswith("ok"):
    abort_setup("the roster does not answer")
importer.send_command("import", "issue", "member", "600000")
for index in range(60):
    time.sleep(1)
    if len(remover.list_lines(" error ")) >= 2:
        break
    remover.send_command(f"eve{index}", "remove", f"eve{index}@example.org")
if importer.results.get("import", "ok") != "ok":
    abort_setup(f"import: {importer.results['import']}")
failures = remover.list_lines(" error ")
exit_with_result(not failures, f"{len(failures)} removals failed: {failures[:1]}")
