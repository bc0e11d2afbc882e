//! Measures the CPU time of sending one batch to each of 4,000 loopback sockets, through each Linux interface.
//!
//! The results are in `journal/send-path.md`.

#[cfg(target_os = "linux")]
mod measure;
#[cfg(target_os = "linux")]
mod sender;

fn main() -> std::io::Result<()> {
    #[cfg(target_os = "linux")]
    return measure::print_comparison();
    #[cfg(not(target_os = "linux"))]
    Err(std::io::Error::other("this experiment needs Linux"))
}
