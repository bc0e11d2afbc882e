//! The `blindrelay` command.

/// It keeps the heap on huge pages, and allocates in constant time. See `journal/relay-speed.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Free memory returns to the system after this time. The default of 1 s is shorter than a keyframe interval, so a busy
/// relay would fault the same pages in again for each keyframe.
const PURGE_DELAY_MS: std::ffi::c_long = 10_000;

fn main() -> std::process::ExitCode {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    blindrelay::run_process()
}
