# A joiner of MPEG-2 video lacked the sequence header

**Found by** a model tester of the media connectors.

**How it showed.** If an encoder of MPEG-1, MPEG-2 or MPEG-4 video sends its sequence header once or rarely, a joiner's output cannot be decoded.
Without the transport stream's random access flag, MPEG-1 and MPEG-2 had no keyframe at all until the next header.

**Cause.** The demultiplexer kept and repeated parameter sets only for H.264 and H.265.

**Fix.** It keeps the newest sequence header, and inserts it before each intra picture that lacks one. No attempt failed.

**Cost.** A header for each keyframe. After an MPEG-2 picture has loaded quantization matrices of its own, nothing is inserted until the encoder's next header,
because a header would reset them for every viewer.

**Tests.** `joiner_gets_the_sequence_header_that_the_encoder_sent_once` and `sequence_header_is_not_inserted_after_a_picture_loads_quantization_matrices`.
