//! The command lines of honest and dishonest nodes.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::ValueEnum;
use huddle_api::{NodeLaunch, NodeProcess};
use huddle_node::TransportConfig;
use rustix::process::Pid;

use crate::scenario::Behavior;

/// Prepares this process for many children, and returns the absolute path of `huddle_program`.
pub(crate) fn prepare_launcher(huddle_program: &Path) -> Result<PathBuf> {
    // Each node takes two pipes, a process descriptor and several HTTP connections.
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open file limit")?;
    huddle_program.canonicalize().with_context(|| {
        format!("the huddle binary is not at {}; build it with `cargo build --release`", huddle_program.display())
    })
}

/// Describes a `huddle node` or, with a `behavior`, this program's dishonest node, which attacks after SIGUSR1.
pub(crate) fn describe_launch(
    huddle_program: &Path,
    data_directory: &Path,
    transport: &TransportConfig,
    behavior: Option<Behavior>,
) -> Result<NodeLaunch> {
    let mut launch = NodeLaunch::new(huddle_program, data_directory, &transport.to_string());
    if let Some(behavior) = behavior.and_then(|behavior| behavior.to_possible_value()) {
        launch.program = std::env::current_exe()?;
        launch.arguments.splice(..1, ["dishonest-node", "--behavior", behavior.get_name()].map(String::from));
    }
    Ok(launch)
}

/// Runs `launch` through `nice`, which keeps the process id and covers every thread.
pub(crate) fn lower_priority(mut launch: NodeLaunch, niceness: u8) -> NodeLaunch {
    let program = std::mem::replace(&mut launch.program, "nice".into());
    launch.arguments.splice(..0, ["-n".to_owned(), niceness.to_string(), program.display().to_string()]);
    launch
}

pub(crate) fn get_pid(process: &NodeProcess) -> Option<Pid> {
    Pid::from_raw(process.get_pid()?.cast_signed())
}
