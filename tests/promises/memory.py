"""Finds keys in the memory of unmodified processes, and searches files for secrets."""

import contextlib
import hmac
import mmap
import re
import struct
from collections.abc import Iterable
from pathlib import Path

PAGE_LENGTH = 4096
KEY_LENGTH = 16
CIPHER_SUITE = 0xF000
STEPS_PER_GENERATION = 32
# In an AES-128 key schedule, three of the four words of each round key are w[i] = w[i - 1] ^ w[i - 4].
SCHEDULE_PATTERN = re.compile(rb"[^\0]\0{12}(?:[^\0]{4}\0{12}){3}(?:....\0{12}){6}", re.DOTALL)


def read_memory(pid: int) -> bytes:
    """Returns the resident, writable pages of `pid`, or as many as were read before it exited."""
    pages = []
    with (
        contextlib.suppress(OSError),
        open(f"/proc/{pid}/mem", "rb", buffering=0) as memory,
        open(f"/proc/{pid}/pagemap", "rb", buffering=0) as page_map,
    ):
        for bounds in re.findall(r"^(\w+)-(\w+) rw", Path(f"/proc/{pid}/maps").read_text(), re.MULTILINE):
            start, end = (int(bound, 16) // PAGE_LENGTH for bound in bounds)
            page_map.seek(8 * start)
            # Bit 63 of an entry is set if the page is resident.
            for run in re.finditer(rb"[\x80-\xff]+", page_map.read(8 * (end - start))[7::8]):
                with contextlib.suppress(OSError):
                    memory.seek((start + run.start()) * PAGE_LENGTH)
                    pages.append(memory.read(len(run[0]) * PAGE_LENGTH))
    return b"".join(pages)


def find_aes_keys(memory: bytes) -> set[bytes]:
    """Returns the AES-128 keys whose schedules are in `memory`."""
    value = int.from_bytes(memory, "little")
    residue = (value ^ value << 32 ^ value << 128).to_bytes(len(memory) + 16, "little")
    offsets = (match.start() - 3 - KEY_LENGTH for match in SCHEDULE_PATTERN.finditer(residue))
    return {key for offset in offsets if len(set(key := memory[offset : offset + KEY_LENGTH])) > 10}


def find_base_keys(memories: list[bytes], frame_keys: set[bytes], max_generation: int) -> set[bytes]:
    """Returns the values in all `memories` from which RFC 9605, section 4.4.2, derives one of `frame_keys`."""
    blocks = ({block for (block,) in struct.iter_unpack(f"{KEY_LENGTH}s", memory)} for memory in memories)
    labels = [
        b"SFrame 1.0 Secret key " + struct.pack(">QHB", generation * STEPS_PER_GENERATION, CIPHER_SUITE, 1)
        for generation in range(max_generation + 1)
    ]
    base_keys = set()
    for candidate in set.intersection(*blocks):
        if len(set(candidate)) > 12 and not candidate.isascii():
            secret = hmac.digest(b"", candidate, "sha256")
            if any(hmac.digest(secret, label, "sha256")[:KEY_LENGTH] in frame_keys for label in labels):
                base_keys.add(candidate)
    return base_keys


def find_secrets(data: mmap.mmap, secrets: Iterable[bytes]) -> set[bytes]:
    """Returns the `secrets` in `data`. Each has at least 15 bytes, so an occurrence contains an aligned word."""
    words = {word: secret for secret in secrets for word in (struct.unpack_from("Q", secret, i)[0] for i in range(8))}
    found_words = set(words).intersection(memoryview(data)[: len(data) // 8 * 8].cast("Q"))
    return {words[word] for word in found_words if data.find(words[word]) >= 0}
