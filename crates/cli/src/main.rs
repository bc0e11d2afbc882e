//! The `blindrelay` command.

/// It keeps the heap on huge pages, and allocates in constant time. See `journal/relay-speed.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    blindrelay::run_process()
}
