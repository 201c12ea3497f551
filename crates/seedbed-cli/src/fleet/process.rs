//! What a long-running command needs from its process: signals.

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

/// Completes when the process is interrupted or told to terminate.
///
/// A thread of its own listens, because the caller's may be waiting for a stalled reader of its output.
pub fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (mut interrupt, mut terminate) = {
        let _entered = runtime.enter();
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    let (stop, stopped) = oneshot::channel();
    std::thread::spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        });
        seedbed_report::stop_waiting_for_readers();
        stop.send(())
    });
    Ok(async { stopped.await.expect("the thread ends only after a signal") })
}
