//! Logs go to standard error, one event a line, as text for people or JSON for collectors.

use std::fmt;
use std::io::{IsTerminal, stderr};

use tracing::field::Field;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::field::MakeExt;
use tracing_subscriber::fmt::format::{Writer, debug_fn};

use crate::text::printable;

/// Logs Shoal's own messages but not the Raft library's, which reports every missed heartbeat.
const DEFAULT_FILTER: &str = "info,openraft=off,object_store=warn";

/// How a line of the log is laid out.
#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// For people.
    Text,
    /// One object a line.
    Json,
}

// The option that every command has. This is not a doc comment, because clap would show one in place of
// each command's own help.
#[allow(missing_docs)]
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    // JSON is for log collectors, and no gain was measured. It is off because people read text more
    // easily. Turn it on when a program reads the logs. It has no journal entry.
    /// The format of the logs. SHOAL_LOG sets their level, as in `debug` or `info,openraft=debug`.
    #[arg(long, global = true, env = "SHOAL_LOG_FORMAT", default_value = "text")]
    log_format: Format,
}

impl Args {
    /// Starts logging, unless the process that embeds this command already has.
    pub fn start(self) {
        let filter = EnvFilter::try_from_env("SHOAL_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
        // A full disk under the log must not stop a server, so errors in writing the log are ignored.
        let logs = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(stderr)
            .log_internal_errors(false);
        let _ = match self.log_format {
            Format::Text => logs
                .with_ansi(stderr().is_terminal())
                .fmt_fields(debug_fn(write_field).delimited(" "))
                .try_init(),
            Format::Json => logs.json().try_init(),
        };
    }
}

/// Escapes control characters, so that a name which a client chose can neither act on a terminal nor forge a line.
fn write_field(out: &mut Writer, field: &Field, value: &dyn fmt::Debug) -> fmt::Result {
    let value = printable(&format!("{value:?}"));
    match field.name() {
        "message" => write!(out, "{value}"),
        name => write!(out, "{name}={value}"),
    }
}
