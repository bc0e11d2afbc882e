# A relay whose disk stalled ignored SIGTERM

**Found by** a model tester of the operator's tools, who delayed `fsync` during a manifest push.

The thread that handles signals and samples also wrote the manifest. The write now has a thread of its own. The file is not read while a write is
pending, because the node would otherwise confirm a manifest whose directory entry is not yet durable.

Test: `relay_drains_while_its_disk_stalls`. No attempt failed, and the fix costs nothing.
