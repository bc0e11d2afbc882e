# Review of assumptions about dependencies

The reviewer is a language model that wrote none of the code. It read the relevant source or documentation of `snow` 0.10.3,
`redb` 5.0.1 and `fec-rs` 0.1.0. Kernel behavior was checked against its knowledge of Linux and the existing socket tests,
not against kernel source, and no device error was provoked. It found no wrong assumption that loses data or breaks a promise.

| Assumption | Result |
| --- | --- |
| `snow` accepts a genuine message after a failed read | Holds: it restores the hash, chaining key, cipher key and nonce, and the next read overwrites the peer's ephemeral key. Nothing tested this directly; `genuine_reply_is_accepted_after_altered_and_truncated_ones` does, for all three patterns |
| The raw split is the specification's `Split()` | Holds. `snow` does not erase its state, which the threat model says |
| A segmented send has at most 64 segments and 65,507 bytes | Holds: 54 × 1,200 = 64,800, and only the last segment may be shorter |
| A device that rejects segmentation gives `EIO` or `EINVAL` | The fallback disables it only if a plain send succeeds, so a bad destination cannot. One such route disables it for the whole socket, which costs speed only |
| `sendmmsg` hides the error after a partial send | Handled: the next call starts at the failed message and gets the error. A full buffer waits once, then drops and counts |
| Receive offload | Slots hold 64 KiB, truncated data or control messages are dropped, and segments over 1,200 bytes are refused. It is off in a group, where it would merge different steering bytes |
| `SO_REUSEPORT` | The program reads the UDP payload, and sockets are indexed in the order of binding. A datagram of one byte goes to socket 0. The first socket binds without the option, so a second relay fails to start |
| Datagrams are never fragmented | IPv4 sockets set "don't fragment", so a path needs an MTU of 1,228 bytes. The operations guide did not say so, and now does |
| Replies leave from the advertised address | Only with `--listen` on a host with several addresses, as the operations guide says |
| The clock counts suspend | `CLOCK_BOOTTIME` does. `ppoll` does not, so a timer may fire late after a resume, but sealing reads the clock itself. A hypervisor that hides a pause is a stated limit |
| A `redb` commit is durable | `Durability::Immediate` syncs the file, and the code syncs the directory. The one-phase commit relies on non-cryptographic checksums, which is sound because only credential holders write |
| A damaged database is noticed | The integrity check on open turns a possible panic into an error. After a failed `fsync` the page cache may hold data that the disk lacks; a power loss then leaves a damaged or old file, which recovery tolerates on a minority |
| The erasure coder cannot panic | `mul_slice_xor` asserts equal lengths and `div` a non-zero divisor. Lengths are validated, row points are at least 128 and columns below 40, and repair indexes are distinct |

## Second review

Another language model read the same code, the three libraries, and the Linux source of UDP's segmented send, receive
offload and socket selection. None of these findings loses confirmed data.

| Assumption | Result |
| --- | --- |
| `redb` creates a file atomically | **Wrong.** It syncs the header before it writes the magic number, and refuses a non-empty file without one. After SIGKILL at the first `fdatasync`, every start failed with "Not a redb database" until the file was deleted. It is now created under a temporary name and renamed without overwriting (`new_database_is_never_visible_without_its_magic_number`) |
| One peer cannot block sends to others | **Wrong** on the node's own subnet: each unresolved neighbor holds up to 208 KiB of the send buffer. Measured below, and documented |
| A job does not panic | A panic cost `JobPool` a thread and a slot for good, so a publisher could stay live and admit nobody. Now only that job is lost |
| A client's last event is `Ended` | Not if its thread panics, and the command then exited with 0. It now exits with 1 |
| A group receives no merged datagrams | Not with the device feature `rx-gro-list`, which merges for sockets without `UDP_GRO`. Read in the source, not provoked; documented |
| The socket counts every drop | Without `IP_RECVERR`, a drop in the device's queue is reported as success. Read in the source; documented |
| A segment above the MTU gives `EINVAL` | Newer kernels give `EMSGSIZE`. The message is dropped and counted, and segmentation stays on, which is right |

In a network namespace, one `Socket` sent 200 datagrams in 2 s to a live peer, and 9.6 Mbit/s to each absent host of a
`veth` subnet. Each row is one run. Links stop sending media to a silent peer, so a relay offers less than this.

| `SO_SNDBUF` | Absent hosts | Datagrams that the live peer received |
| --- | --- | --- |
| 208 KiB | 2 | 200 |
| 208 KiB | 3 | 11 |
| 4 MiB | 3 | 200 |
| 4 MiB | 50 | 13 |

## Documentation that differed from the code

- The architecture page gave a call's bundle interval as 20 ms; it is 39 ms.
- "Keys are never stored" is true of frame, session and link keys only.
- The cap of three devices binds only unmodified clients, because an unconfirmed session also receives keys.
- The threat model omitted that removed subscribers still receive ciphertext, and that connection IDs are visible.
