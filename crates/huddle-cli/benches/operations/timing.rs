//! Prints the durations of operations as the rows of a Markdown table.

use std::time::{Duration, Instant};

use reqwest::RequestBuilder;

use crate::common::Phone;
use crate::support::Operator;

pub const REPETITION_COUNT: usize = 9;

/// Returns the value of the environment variable `name`, or `default_size` if it is not set.
pub fn read_size(name: &str, default_size: u64) -> u64 {
    let parse_size = |text: String| text.parse().unwrap_or_else(|_| panic!("{name} must be an integer, got {text:?}"));
    std::env::var(name).map_or(default_size, parse_size)
}

pub fn print_header(title: &str) {
    println!("\n| {title} | Minimum | Median | Maximum |\n| --- | --- | --- | --- |");
}

/// Prints the minimum, median and maximum duration of `operation`. Other load on the machine affects the minimum least.
pub async fn time_operation<T>(name: &str, repetition_count: usize, operation: impl AsyncFnMut() -> T) {
    time_delayed_operation(name, repetition_count, Duration::ZERO, operation).await;
}

/// Like [`time_operation`], with an untimed `delay` before each repetition.
pub async fn time_delayed_operation<T>(
    name: &str,
    repetition_count: usize,
    delay: Duration,
    mut operation: impl AsyncFnMut() -> T,
) {
    let mut durations = Vec::new();
    for _ in 0..repetition_count {
        std::thread::sleep(delay);
        let started_at = Instant::now();
        let output = operation().await;
        durations.push(started_at.elapsed());
        drop(output);
    }
    durations.sort();
    let [minimum, median, maximum] = [0, repetition_count / 2, repetition_count - 1].map(|index| durations[index]);
    println!("| {name} | {minimum:.1?} | {median:.1?} | {maximum:.1?} |");
}

/// Times a call of the Rust API, which must succeed.
pub async fn time_call<T>(name: &str, mut call: impl FnMut() -> huddle_node::Result<T>) {
    time_operation(name, REPETITION_COUNT, async || call().unwrap()).await;
}

/// Times an HTTP request, which must succeed, until the end of its response.
pub async fn time_request(name: &str, build_request: impl Fn() -> RequestBuilder) {
    let fetch_body = async || build_request().send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
    time_operation(name, REPETITION_COUNT, fetch_body).await;
}

/// Returns `command` without the arguments that are codes, keys or paths.
fn format_command_name(command: &str) -> String {
    const MAX_ARGUMENT_LENGTH: usize = 20;
    let words = command.split(' ').map(|word| if word.len() > MAX_ARGUMENT_LENGTH { "…" } else { word });
    format!("huddle {}", Vec::from_iter(words).join(" "))
}

pub async fn time_command(phone: &Phone, repetition_count: usize, command: &str) {
    let arguments = Vec::from_iter(command.split(' '));
    time_operation(&format_command_name(command), repetition_count, async || phone.run_text(&arguments).await).await;
}

/// Times a command that needs no node.
pub async fn time_operator_command(operator: &Operator, repetition_count: usize, command: &str) {
    time_operation(&format_command_name(command), repetition_count, async || operator.run_text(command).await).await;
}
