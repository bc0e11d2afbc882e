"""Usage: check RECORD_DIRECTORY. Prints the figures and the violations of a record. Exits with 1 if there are any."""

import collections
import sys
from pathlib import Path

from defects import list_missed_defects
from judge import Judge
from record import read_events
from search import check_blindness, collect_secrets

directory = Path(sys.argv[1])
events = read_events(directory)
judge = Judge(events)
verdict, secrets = judge.judge_record(), collect_secrets(directory, events)
print("events:", dict(collections.Counter(event["kind"] for event in events)))
print("secrets:", dict(collections.Counter(secrets.values())))
print("exit codes of files:", dict(collections.Counter(event["exit_code"] for event in judge.events["file"])))
print("carriers of pages:", dict(collections.Counter(event["name"] for event in judge.events["carrier"])))
print("captured packets: {packet_count}, of which {drop_count} were dropped".format(**judge.events["capture"][0]))
for name, (value, location) in sorted(verdict.figures.items()):
    print(f"{name}: {value:.2f} for {location}")
violations = verdict.violations + check_blindness(directory, secrets)
print(*violations, f"{len(violations)} violations", sep="\n", flush=True)
missed_names = list_missed_defects(events, secrets)
print(*(f"Control: missed the {name}" for name in missed_names), f"{len(missed_names)} missed defects", sep="\n")
sys.exit(bool(violations or missed_names))
