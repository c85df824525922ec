# Bugs that the tests found

- **A flipped bit in RocksDB's manifest took the engine back to an earlier flush, silently.** It
  passed for a torn tail. The engine now notes its flushes in a separate file. Found by flipping
  bits; test `a_manifest_that_has_lost_a_flush_is_damage`.
- **Some damage was reported as an I/O error, not as corruption:** a bad last batch in an old log
  file, and a missing engine file. Tests `damage_to_a_log_is_never_served` and
  `damage_to_an_engine_is_never_served`.
- **A log that was shortened and then reset could not be reopened.** raft-engine's parallel recovery
  kept overwritten entries and saw a gap. Found by the mirror test; test
  `a_log_that_was_shortened_and_then_reset_reopens`.
- **Resetting a log to a lower index during a purge panicked.** A reset now waits for the purge. Found
  by the mirror test; test `logs_can_be_reset_backwards_while_they_are_purged`.
- **ε dipped below what the time servers claimed.** When they shifted back, `earliest` stood still
  and `latest` fell. Found by repeating the clock's tests; test
  `sources_that_shift_back_do_not_squeeze_the_interval`.
