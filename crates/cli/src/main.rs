//! The `blindrelay` command.

fn main() -> std::process::ExitCode {
    blindrelay::run_process()
}
