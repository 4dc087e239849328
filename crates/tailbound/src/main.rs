//! The `tailbound` program.

fn main() -> std::process::ExitCode {
    tailbound::main()
}
