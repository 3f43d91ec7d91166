//! Divides the memory that a server has to spare among its replicas' rows and sealed lists.
//!
//! The newest graph comes first, so that no reader of the past can evict what that needs. Then come the slices of
//! time that are being read, and then the rest of the history. Clients ask only one replica of a partition for
//! history that does not fit, so the replicas that are being read come before the others.

/// A replica is being read if it has one in this many of the reads that the busiest has.
const READ_SHARE: f64 = 2.0;

/// What one replica's rows, or its sealed lists, could use.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Wish {
    /// What reads of the newest graph need.
    pub newest_bytes: u64,
    /// All the rest, and the part of that which the present slice of time and the next need.
    pub past_bytes: u64,
    pub focus_bytes: u64,
    /// How much of its history has been read lately.
    pub demand: f64,
}

/// The limits for the rows and for the lists of each replica. Any surplus goes equally to the rows and the lists
/// that may grow.
pub(super) fn divide(budget: u64, replicas: &[[Wish; 2]]) -> Vec<[u64; 2]> {
    let demand = |[rows, lists]: &[Wish; 2]| rows.demand + lists.demand;
    let most = replicas.iter().map(demand).fold(0.0, f64::max);
    let is_read = |at: usize| READ_SHARE * demand(&replicas[at / 2]) >= most;
    let wishes = replicas.as_flattened();
    let mut division = Division { left: budget, wishes, given: vec![0; wishes.len()] };
    let all = |it: &Wish| it.newest_bytes + it.past_bytes;
    let by_size = |_: &Wish, lacking: u64| lacking as f64;
    // A batch reads about as often from lists as from rows, so a byte spares the disk more in the smaller of the two.
    let newest = |kind: usize| replicas.iter().map(|it| it[kind].newest_bytes).sum::<u64>();
    let first = usize::from(newest(1) < newest(0));
    division.raise(|at, it| it.newest_bytes * u64::from(at % 2 == first), by_size);
    division.raise(|_, it| it.newest_bytes, by_size);
    let slice = |it: &Wish| it.newest_bytes + it.focus_bytes.min(it.past_bytes);
    division.raise(|at, it| slice(it) * u64::from(is_read(at) && at % 2 == 0), by_size);
    division.raise(|at, it| slice(it) * u64::from(is_read(at)), by_size);
    division.raise(|at, it| all(it) * u64::from(is_read(at)), |it, _| it.demand);
    division.raise(|_, it| all(it), by_size);

    let may_grow = |at: &usize| at.is_multiple_of(2) || all(&wishes[*at]) > 0;
    let growing = Vec::from_iter((0..wishes.len()).filter(may_grow));
    growing.iter().for_each(|&at| division.given[at] += division.left / growing.len() as u64);
    division.given.as_chunks().0.to_vec()
}

struct Division<'a> {
    left: u64,
    wishes: &'a [Wish],
    given: Vec<u64>,
}

impl Division<'_> {
    /// Raises each share to its `aim`. If too little is left for that, each gets a part by its `weight`.
    fn raise(&mut self, aim: impl Fn(usize, &Wish) -> u64, weight: impl Fn(&Wish, u64) -> f64) {
        let mut open = Vec::from_iter(self.wishes.iter().enumerate().filter_map(|(at, wish)| {
            let lacking = aim(at, wish).saturating_sub(self.given[at]);
            Some((at, lacking, weight(wish, lacking))).filter(|it| lacking > 0 && it.2 >= 1.0)
        }));
        // Those that need less than their part come first, and leave the rest to the others.
        open.sort_by(|a, b| (a.1 as f64 / a.2).total_cmp(&(b.1 as f64 / b.2)));
        let is_enough = open.iter().map(|it| it.1).sum::<u64>() <= self.left;
        let mut weights: f64 = open.iter().map(|it| it.2).sum();
        for (at, lacking, weight) in open {
            let part =
                if is_enough { lacking } else { (self.left as f64 * weight / weights) as u64 };
            let more = lacking.min(part).min(self.left);
            self.given[at] += more;
            (self.left, weights) = (self.left - more, weights - weight);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_rows(budget: u64, rows: [(u64, u64, f64); 3]) -> Vec<u64> {
        let wishes = rows.map(|(newest_bytes, past_bytes, demand)| {
            [Wish { newest_bytes, past_bytes, focus_bytes: 0, demand }, Wish::default()]
        });
        divide(budget, &wishes).into_iter().map(|[rows, _]| rows).collect()
    }

    #[test]
    fn memory_goes_to_the_newest_rows_and_then_to_the_sealed_ones_that_are_read() {
        let divide = |budget| of_rows(budget, [(10, 1000, 1.0), (10, 1000, 90.0), (40, 0, 0.0)]);
        assert_eq!(divide(30), [5, 5, 20]);
        assert_eq!(divide(560), [10, 510, 40]);
        assert_eq!(divide(1560), [510, 1010, 40]);
        assert_eq!(divide(2090), [1020, 1020, 50]);
    }

    #[test]
    fn the_smaller_of_the_newest_rows_and_the_newest_lists_comes_first() {
        let wish = |newest_bytes| Wish { newest_bytes, ..Wish::default() };
        assert_eq!(divide(500, &[[wish(1000), wish(100)]]), [[400, 100]]);
        assert_eq!(divide(500, &[[wish(100), wish(1000)]]), [[100, 400]]);
    }

    #[test]
    fn a_shortage_is_shared_in_proportion_and_a_surplus_equally() {
        let shares = |budget| of_rows(budget, [80, 20, 0].map(|bytes| (bytes, 0, 0.0)));
        assert_eq!(shares(50), [40, 10, 0]);
        assert_eq!(shares(130), [90, 30, 10]);
    }

    #[test]
    fn a_slice_comes_after_the_newest_graph_and_before_other_history() {
        let wish = |newest_bytes, focus_bytes, demand| Wish {
            newest_bytes,
            past_bytes: 900,
            focus_bytes,
            demand,
        };
        let wishes =
            [[wish(10, 20, 900.0), wish(0, 100, 100.0)], [wish(10, 20, 0.0), wish(50, 100, 9.0)]];
        assert_eq!(divide(60, &wishes), [[10, 0], [10, 40]]);
        assert_eq!(divide(190, &wishes), [[30, 100], [10, 50]]);
        assert_eq!(divide(290, &wishes), [[120, 110], [10, 50]]);
    }
}
