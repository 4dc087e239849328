//! What is offered in place of a command that does not exist.

use clap::error::{ContextKind, ContextValue};

/// Verbs of `kubectl`, each with the command that does the same here.
const KUBECTL: [(&str, &str); 3] = [("get", "status"), ("describe", "status"), ("delete", "stop")];

/// The parser goes by spelling alone, and also offers the commands that nodes run internally.
pub fn amend(mut error: clap::Error, program: &clap::Command) -> clap::Error {
    let Some(typed) = error.get(ContextKind::InvalidSubcommand).map(ToString::to_string) else {
        return error;
    };
    let mut offered = match error.remove(ContextKind::SuggestedSubcommand) {
        Some(ContextValue::Strings(offered)) => offered,
        _ => Vec::new(),
    };
    offered.retain(|name| !program.find_subcommand(name).is_some_and(clap::Command::is_hide_set));
    let is_first = std::env::args_os().nth(1).is_some_and(|word| word == *typed);
    if let Some((_, ours)) = KUBECTL.iter().find(|(theirs, _)| is_first && *theirs == typed) {
        offered = vec![ours.to_string()];
    }
    if !offered.is_empty() {
        error.insert(ContextKind::SuggestedSubcommand, ContextValue::Strings(offered));
    }
    error
}
