# JF2. A sweep that reaches its storage bound with its last verdict is `finished`

Status: not a bug

By reading `StateMachine::update`, a sweep is `finished` only when no run and no audit is pending. The verdict that crosses the bound is saved whole, with its file, and is counted in `stored_bytes`.
So the bound stopped nothing, and the result is the one that a higher bound would give. If an audit is still pending at that verdict, the sweep ends as `full`, and is not green.
