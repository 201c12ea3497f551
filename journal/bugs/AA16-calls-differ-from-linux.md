# AA16. Calls differ from Linux with no refusal: limits are not enforced, `/proc/uptime` stands still, and priorities, old times and `127.1` are wrong

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong pass
- **Trigger:** Rare
- **Fix tried, or shown impossible:** No; "not followed up"
- **Left to try:** Model or refuse each
- **Evidence:** Read

No fix has been tried yet.
