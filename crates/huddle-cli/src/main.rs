//! The `huddle` binary.

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::process::ExitCode {
    huddle_cli::run_command_line().await
}
