//! An import's progress on standard error: a bar on a terminal, and otherwise a line now and then.

use std::time::{Duration, Instant};

use indicatif::{HumanDuration, ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use shoal_import::partition::{Progress, StageTime, Step};

const TEMPLATE: &str = "{msg:<36} {bar:28} {percent:>3}%  {eta} left";
/// The time between progress lines when standard error is not a terminal.
const LINE_GAP: Duration = Duration::from_secs(10);

pub struct Bars {
    bar: ProgressBar,
    start: Instant,
    state: Mutex<State>,
}

struct State {
    current: Option<(Step, Instant)>,
    ended: Vec<(Step, Duration)>,
    stages: Vec<StageTime>,
    last_line: Instant,
    /// Such as ", pass 2 of 5". It is empty if all partitions are built in one pass.
    pass: String,
}

/// How long an import took.
pub struct Timing {
    pub total: Duration,
    /// In order. A step may come more than once.
    pub steps: Vec<(Step, Duration)>,
    /// The stages that those steps were made of.
    pub stages: Vec<StageTime>,
}

impl Bars {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template(TEMPLATE);
        let style = style.unwrap_or_else(|_| ProgressStyle::default_bar());
        let (bar, start) = (ProgressBar::new(0).with_style(style), Instant::now());
        let (current, ended, stages, pass) = Default::default();
        let state = State { current, ended, stages, last_line: start, pass };
        Self { bar, start, state: Mutex::new(state) }
    }

    pub fn finish(self) -> Timing {
        self.end_step(&mut self.state.lock());
        self.bar.finish_and_clear();
        let State { ended, stages, .. } = self.state.into_inner();
        Timing { total: self.start.elapsed(), steps: ended, stages }
    }

    fn end_step(&self, state: &mut State) {
        if let Some((step, start)) = state.current.take() {
            self.note(&format!("{step:<18} {:.1} s", start.elapsed().as_secs_f64()));
            state.ended.push((step, start.elapsed()));
        }
    }
}

impl Progress for Bars {
    fn begin(&self, step: Step, work: u64) {
        let mut state = self.state.lock();
        self.end_step(&mut state);
        (state.current, state.last_line) = (Some((step, Instant::now())), Instant::now());
        self.bar.reset();
        self.bar.set_length(work);
        let (number, steps) = ((step as u8).max(1), Step::Build as u8);
        self.bar.set_message(format!("{step} ({number}/{steps}){}", state.pass));
    }

    fn begin_pass(&self, number: usize, total: usize, partitions: usize) {
        let mut state = self.state.lock();
        self.end_step(&mut state);
        state.pass.clear();
        if total == 1 {
            return;
        }
        if number == 1 {
            self.note(&format!(
                "The scratch disk cannot hold all partitions at once, so they take {total} passes.\n\
                 Each pass reads the input again. More room (--disk, --scratch) makes fewer."
            ));
        }
        state.pass = format!(", pass {number} of {total}");
        let (plural, left) = (if partitions == 1 { "" } else { "s" }, total - number);
        self.note(&format!(
            "pass {number} of {total} ({partitions} partition{plural}), {left} left after it"
        ));
    }

    fn advance(&self, work: u64) {
        self.bar.inc(work);
        // Partitioning may take more passes than it announced, so the bar may have to grow.
        if Some(self.bar.position()) > self.bar.length() {
            self.bar.set_length(self.bar.position() / 10 * 11);
        }
        if self.bar.is_hidden()
            && let Some(mut state) = self.state.try_lock()
            && state.last_line.elapsed() >= LINE_GAP
        {
            state.last_line = Instant::now();
            let percent = 100 * self.bar.position() / self.bar.length().unwrap_or(0).max(1);
            let (step, left) = (self.bar.message(), HumanDuration(self.bar.eta()));
            eprintln!("{step:<18} {percent}%, about {left} left");
        }
    }

    fn stage_ended(&self, time: StageTime) {
        tracing::debug!("{time:?}");
        self.state.lock().stages.push(time);
    }

    fn note(&self, text: &str) {
        self.bar.suspend(|| eprintln!("{text}"));
    }
}
