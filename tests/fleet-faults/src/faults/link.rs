//! A link that is long or narrow.

use std::io;
use std::num::NonZeroU32;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const PIECE_BYTES: usize = 16 << 10;
const PIECES_UNDER_WAY: usize = 1024;

/// What lies between two coordinators. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args)]
pub struct Link {
    /// The round trip between coordinators. From 15 on, several appends are under way at once
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub round_trip: u64,
    /// The most that one connection between coordinators carries in a second
    #[arg(long, value_name = "KIB")]
    pub link_kib: Option<NonZeroU32>,
}

impl Link {
    /// Carries bytes in one direction until they end.
    pub async fn carry(
        self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (under_way, mut arrivals) = mpsc::channel(PIECES_UNDER_WAY);
        let send = async move {
            let mut piece = vec![0; PIECE_BYTES];
            // What was sent before an error still arrives.
            while let Ok(bytes @ 1..) = from.read(&mut piece).await {
                if let Some(kib) = self.link_kib {
                    sleep(Duration::from_secs(bytes as u64) / 1024 / kib.get()).await;
                }
                let due = Instant::now() + Duration::from_millis(self.round_trip) / 2;
                under_way.send((due, piece[..bytes].to_vec())).await.map_err(io::Error::other)?;
            }
            Ok(())
        };
        let deliver = async {
            while let Some((due, piece)) = arrivals.recv().await {
                sleep_until(due).await;
                to.write_all(&piece).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(send, deliver).map(drop)
    }
}
