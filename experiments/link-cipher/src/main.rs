//! Prints the nanoseconds that each cipher takes for a packet, including one copy of it.

use std::time::Instant;

use experiment_link_cipher::{GROUP_PACKET_COUNT, list_portable_ciphers, open_repeatedly, seal_repeatedly};

const PACKET_COUNT: usize = 8000;
const RUN_COUNT: usize = 31;

/// Returns the median of the nanoseconds for each of the `PACKET_COUNT` packets that `run` processes.
fn measure_median_ns<T>(run: impl Fn() -> T) -> u128 {
    let mut durations = [(); RUN_COUNT].map(|()| {
        let start = Instant::now();
        std::hint::black_box(run());
        start.elapsed()
    });
    durations.sort();
    durations[RUN_COUNT / 2].as_nanos() / PACKET_COUNT as u128
}

fn main() {
    let mut ciphers = list_portable_ciphers();
    #[cfg(target_arch = "x86_64")]
    {
        use aws_lc_rs::aead::{AES_128_GCM_SIV, LessSafeKey, UnboundKey};
        use experiment_link_cipher::x86::{Instructions, VectorizedKey};
        let library_key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM_SIV, &[1; 16]).unwrap());
        ciphers.push(("GCM-SIV, aws-lc".into(), Box::new(library_key)));
        for instructions in Instructions::detect_all() {
            ciphers.push((format!("GCM-SIV, {instructions:?}"), Box::new(VectorizedKey::new(instructions, &[1; 16]))));
        }
    }
    println!("| Cipher | Seal 1,424 B in groups | alone | Open 1,424 B | Seal 200 B | Open 200 B |");
    for (name, cipher) in ciphers {
        let seal =
            |length, group_size| measure_median_ns(|| seal_repeatedly(&*cipher, length, group_size, PACKET_COUNT));
        let open = |length| measure_median_ns(|| open_repeatedly(&*cipher, length, PACKET_COUNT));
        let times = [seal(1424, GROUP_PACKET_COUNT), seal(1424, 1), open(1424), seal(200, 1), open(200)];
        println!("| {name} | {} |", times.map(|time| time.to_string()).join(" | "));
    }
}
