# L3: A missing journal brings back deleted and cancelled sweeps

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** A follower's state lost its `.jnl` file. It reported no damage, and when it led, a deleted sweep was back and a
cancelled one was open.

**Cause.** With no journal, fjall numbers its writes from zero. The rows in its tables were then hidden, and came back as the
newer ones once the number had caught up.

**Fix.** A database that has trees and no journal is damaged, and so is one that has a used journal and no trees.

**Test.** `a_missing_journal_is_damage`.
