//! When the servers are measured (a *sample*) and when they are harmed. Times are counted in
//! *turnovers*, each as long as it takes to replace all of the window's edges. The run follows this
//! timetable, and the summary checks that it did.

use std::time::Duration;

pub const SAMPLES_A_TURNOVER: u32 = 20;

#[derive(clap::Args)]
pub struct Timetable {
    // This shows whether a long history stays level, and has no gain of its own. It is off so that runs compare
    // with earlier ones. Turn it on after a change to what is sealed. See journal/soak.md.
    /// Run on H, whose trainers follow the clock by 120 days, on three servers with little memory.
    #[arg(long)]
    pub history: bool,
    #[arg(long, default_value = "1h")]
    pub duration: humantime::Duration,
    #[arg(long, default_value = "100s", default_value_if("history", "true", "600s"))]
    pub turnover: humantime::Duration,
    /// A server is killed after this many turnovers, and every second time its disk is wiped too.
    #[arg(long, default_value_t = 4, default_value_if("history", "true", "2"))]
    turnovers_a_fault: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Kill,
    Wipe,
}

impl Fault {
    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Wipe => "wipe",
        }
    }
}

impl Timetable {
    pub fn servers(&self) -> usize {
        if self.history { 3 } else { 8 }
    }

    /// How many whole turnovers the run has.
    pub fn turnovers(&self) -> usize {
        self.samples().count() / SAMPLES_A_TURNOVER as usize
    }

    /// Each sample's number, from 1, and its time. The last may be at the run's last moment.
    pub fn samples(&self) -> impl Iterator<Item = (u32, Duration)> {
        let due = (1..).map(|sample| (sample, *self.turnover * sample / SAMPLES_A_TURNOVER));
        due.take_while(|(_, due)| *due <= *self.duration)
    }

    /// The number of the sample that is due at this time.
    pub fn sample_at(&self, seconds: f64) -> u32 {
        (seconds / self.turnover.as_secs_f64() * f64::from(SAMPLES_A_TURNOVER)).round() as u32
    }

    /// What is done to a server just after a sample.
    pub fn fault(&self, sample: u32, server: usize) -> Option<Fault> {
        let between = SAMPLES_A_TURNOVER * self.turnovers_a_fault;
        let number = sample / between;
        let fault = if number.is_multiple_of(2) { Fault::Wipe } else { Fault::Kill };
        (sample.is_multiple_of(between) && number as usize % self.servers() == server)
            .then_some(fault)
    }
}
