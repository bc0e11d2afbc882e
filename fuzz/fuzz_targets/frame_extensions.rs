#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| blindrelay_fuzz::run_target("frame_extensions", input));
