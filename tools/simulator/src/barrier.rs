//! The barrier at which the trainers of a synchronous job meet after every batch, and the sizes of their batches.

use shoal_balance::{Balancer, Report};

use crate::scenario::Scenario;

/// Which steps all trainers have finished.
pub struct Barrier {
    trainers: usize,
    /// For each step, what the trainers that have its batch have reported.
    reports: Vec<Vec<Option<Report>>>,
    /// All trainers have finished this many steps.
    pub met: usize,
    balancer: Option<Balancer>,
    /// Each trainer's number of seeds, for the steps that have been dealt.
    sizes: Vec<Vec<u32>>,
}

impl Barrier {
    pub fn new(scenario: &Scenario) -> Self {
        let (trainers, seeds) = (scenario.trainers, scenario.batch.seeds as u32);
        let balancer =
            scenario.balance.then(|| Balancer::new(trainers, seeds, scenario.in_flight as u32));
        let sizes = vec![vec![seeds; trainers]; scenario.in_flight];
        Self { trainers, reports: Vec::new(), met: 0, balancer, sizes }
    }

    /// How many seeds a trainer has in a step that may begin, if the steps are balanced.
    pub fn size(&self, step: usize, trainer: usize) -> Option<u32> {
        self.balancer.as_ref().map(|_| self.sizes[step][trainer])
    }

    /// Notes that a trainer has its batch for a step, and says whether all have now met.
    pub fn arrive(&mut self, step: usize, trainer: usize, report: Report) -> bool {
        self.reports.resize_with(self.reports.len().max(step + 1), || vec![None; self.trainers]);
        self.reports[step][trainer] = Some(report);
        let before = self.met;
        while let Some(all) = self.reports.get(self.met).filter(|it| !it.contains(&None)) {
            if let Some(balancer) = &mut self.balancer {
                balancer.observe(all);
                self.sizes.push(balancer.sizes());
            }
            self.met += 1;
        }
        self.met > before
    }
}
