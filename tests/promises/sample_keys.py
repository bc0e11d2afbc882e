"""Usage: sample_keys NAME PID [NAME PID]... Records the AES keys that each process holds now."""

import sys

from memory import find_aes_keys, read_memory
from record import Recorder

recorder = Recorder("keys")
# All are read first, because a frame key lives for only 500 ms.
memories = [(name, pid, read_memory(int(pid))) for name, pid in zip(sys.argv[1::2], sys.argv[2::2], strict=True)]
for name, pid, memory in memories:
    recorder.add_event("keys", process=name, pid=int(pid), keys=[key.hex() for key in find_aes_keys(memory)])
