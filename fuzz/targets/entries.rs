#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (thistle_probes::ENTRIES.feed)(input);
});
