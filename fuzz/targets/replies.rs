#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (thistle_probes::REPLIES.feed)(input);
});
