# A rollback lapsed a readmitted member

**Found by** a model that checked random histories of the real commands and service.

**How it showed.** A member was removed, the roster's disks were copied, the member was readmitted, and the site replaced the link. After a rollback to that copy, the member got `member_lapsed` for good.

**Cause.** The publisher restores the replacement's revocation without its state. The service recognized that by the readmitted serial, but not while the old removal's record was written.

**Fix.** A restored readmission above the record's bound undoes that record too. A later removal revokes a higher serial, so it is not affected.

**Test.** `readmitted_member_survives_a_replacement_and_a_rollback`.
