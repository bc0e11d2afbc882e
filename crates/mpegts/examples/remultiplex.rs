//! Copies a transport stream from standard input to standard output as a viewer of its first rendition would get it.
//! Prints what was left out, and the rate of the demultiplexer.

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use blindrelay_mpegts::{Demultiplexer, Multiplexer, PACKET_LENGTH};

fn main() -> std::io::Result<()> {
    let (mut input, mut output, mut duration) = (Vec::new(), Vec::new(), Duration::ZERO);
    std::io::stdin().read_to_end(&mut input)?;
    let (mut demultiplexer, mut multiplexer) = (Demultiplexer::default(), Multiplexer::default());
    for datagram in input.chunks(7 * PACKET_LENGTH).map(Some).chain([None]) {
        let start = Instant::now();
        match datagram {
            Some(bytes) => demultiplexer.push_bytes(bytes),
            None => demultiplexer.finish(),
        }
        duration += start.elapsed();
        for unit in std::iter::from_fn(|| demultiplexer.poll_units()).flatten().filter(|unit| unit.rendition <= 1) {
            multiplexer.write_unit(&unit, &mut output);
        }
    }
    eprintln!("{:?}, {:.0} MB/s", demultiplexer.get_stats(), input.len() as f64 / duration.as_secs_f64() / 1e6);
    std::io::stdout().write_all(&output)
}
