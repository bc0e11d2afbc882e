# A version 1 certificate was reported as a wrong key

A model tester of the clients made a gateway's certificate with `openssl x509 -req` and no extension, which gives X.509 version 1.
The node refused it, correctly, but its message blamed the key file: every error of `CertifiedKey::from_der` was taken for a mismatch.

`read_certificate` now checks the version first, and names the certificate's file and the remedy. It costs nothing.

Test: `error_for_an_x509_version_1_certificate_names_its_file_and_the_remedy` in the gateway's `forwarding.rs`.
