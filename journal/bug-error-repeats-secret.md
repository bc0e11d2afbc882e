# Error messages repeated keys and links

Found by a model that tested the operator's tools.

**How it showed.** A key file that was given as a spreadsheet put 215 of its 256 bits into the error. A key or link in place of a flag's value was repeated whole.

**Cause.** Messages quote their input, and only the commands that expect a ticket checked it for secrets.

**Fix.** `redact_secrets` removes the body of every record but a public key, and the fragment of a link. Every error and warning of the command passes through it, and
so does `quote_excerpt`, which the SDK uses too.

**Tests.** `secret_in_place_of_other_input_is_not_repeated` and `only_the_secrets_of_a_text_are_redacted`.

**Wrapped secrets.** A model that tested the fix found that an error about one row repeated a later line of a wrapped link, which has no marker. A wrapped argument did so too.
Redaction now continues across line breaks, and a file that holds a secret has no row without an address quoted. Recognizing random text lost: a last line can be short, and a heading long.
A later line that is given without the first is still repeated. Test: `wrapped_link_in_place_of_a_list_is_not_repeated`.

A model that tested the commands later found that `subscriber remove` still repeated a ticket whose lines were separated by empty lines, no-break spaces or the `=` of quoted-printable text. The redaction now passes those too.
