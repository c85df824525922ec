//! An anti-replay window, as in IPsec (RFC 4303, section 3.4.3): it takes each id at most once,
//! although ids may arrive a little out of order.

/// An id that is this far below the highest is refused, since it may have been taken.
const WIDTH: u64 = u128::BITS as u64;

/// The ids that were taken from one sender, which gives them out in rising order.
#[derive(Debug, Default)]
pub(crate) struct ReplayWindow {
    highest: u64,
    /// Bit `n` says that the id `n` below the highest was taken.
    taken: u128,
}

impl ReplayWindow {
    /// Takes `id` and returns true, unless it may have been taken before.
    pub fn take(&mut self, id: u64) -> bool {
        if id > self.highest {
            let rise = id.checked_sub(self.highest).filter(|rise| *rise < WIDTH);
            (self.highest, self.taken) = (id, rise.map_or(0, |rise| self.taken << rise));
        }
        let Some(depth) = self.highest.checked_sub(id).filter(|depth| *depth < WIDTH) else {
            return false;
        };
        let is_new = self.taken & (1 << depth) == 0;
        self.taken |= 1 << depth;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_taken_once_and_late_only_within_the_window() {
        let mut window = ReplayWindow::default();
        let mut take = |number: u64| window.take((1 << 40) + number);
        assert_eq!([5, 5, 3, 3, 6, 4, 3, 5].map(&mut take).map(u8::from), [1, 0, 1, 0, 1, 1, 0, 0]);
        assert!(take(6 + WIDTH - 1) && !take(6) && take(7));
        assert!(!take(5) && !take(2), "whether or not they were taken");
        assert!(take(1000) && !take(7) && !take(1000 - WIDTH) && take(1001 - WIDTH));
    }
}
