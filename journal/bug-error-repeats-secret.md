# Error messages repeated keys and links

Found by a model that tested the operator's tools.

**How it showed.** A key file that was given as a spreadsheet put 215 of its 256 bits into the error. A key or link in place of a flag's value was repeated whole.

**Cause.** Messages quote their input, and only the commands that expect a ticket checked it for secrets.

**Fix.** `redact_secrets` removes the body of every record but a public key, and the fragment of a link. Every error and warning of the command passes through it, and
so does `quote_excerpt`, which the SDK uses too. A part of a secret without its header, such as a later line of a wrapped ticket, is not recognized.

**Tests.** `secret_in_place_of_other_input_is_not_repeated` and `only_the_secrets_of_a_text_are_redacted`.

**Open.** The later lines of a wrapped link have no marker, and an error that quotes one row repeats them (`wrapped_link_in_place_of_a_list_is_not_repeated`). A model that tested the fix found it.
