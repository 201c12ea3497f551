# AA33. A large sweep of the `discv5` crate is red for a known defect under an unlisted group, such as `80f53c9b58`

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong failure
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** Twice, by narrower phrases
- **Left to try:** Trace the runs that are left
- **Evidence:** Not seen: seeds 0 to 3,999 of `network` were green

No fix has been tried yet.
