# A gateway replaced a valid certificate with an unusable one

**Found by** a model tester of the gateway, as a lead. A renewed certificate whose validity had not begun, or an expired one from a backup,
replaced the one in use, and browsers refused every new connection.

**Cause.** A reload checked the format and the key, but not the validity period.

**Fix.** While the certificate in use is valid, one that is not stays unused, with a warning. The gateway reads the files periodically, so it takes the new one
when its validity begins. The cost: a gateway whose clock is slow takes a renewal that much later.

**Test.** `certificate_outside_its_validity_does_not_replace_a_current_one`.
