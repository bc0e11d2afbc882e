# Three open finds in the fixes to removals, devices and calls

**Found by** model testers of those fixes. No fix has been attempted. The scripts are in `tests/reproductions`.

| Script | Cause |
| --- | --- |
| `fast-clock-ticket-survives-removal` | A regression of [removals up to the Unix time](bug-removal-misses-lost-serial.md): a fast clock puts the next ticket's serial in the future. The old bug needed no wrong clock, so the fix stays |
| `distant-devices-exceed-ticket-limit` | The fixed `PROBE_TIMEOUT` of 500 ms ends live sessions as silent, and they resume. Counting only devices of one probe round widened it |
| `slow-reader-loses-confirmed-frames` | A call's receipt precedes the drop in the SDK's event queue |
