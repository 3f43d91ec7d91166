//! The barrier at which the trainers of a synchronous job meet after every batch.

/// Which steps all trainers have finished.
#[derive(Default)]
pub struct Barrier {
    /// For each step, how many trainers have its batch.
    arrivals: Vec<usize>,
    /// All trainers have finished this many steps.
    pub met: usize,
}

impl Barrier {
    /// Notes that one of `trainers` has its batch for a step, and says whether all have now met.
    pub fn arrive(&mut self, step: usize, trainers: usize) -> bool {
        self.arrivals.resize(self.arrivals.len().max(step + 1), 0);
        self.arrivals[step] += 1;
        let before = self.met;
        self.met += self.arrivals[before..].iter().take_while(|&&there| there == trainers).count();
        self.met > before
    }
}
