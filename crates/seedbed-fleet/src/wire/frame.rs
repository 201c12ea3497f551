//! Messages over a byte stream: a four-byte length, then that many bytes in the [`tagged`] encoding.
//!
//! A message can gain fields, which an older process skips. It can gain variants, at which an older one hangs up.
//!
//! An empty frame is a heartbeat, which receivers skip. Silence is measured between bytes rather than
//! between messages, so a large message on a slow link is not mistaken for a dead peer.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use seedbed_format::encoding::tagged;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::TlsStream;

use super::identity::Disagreement;
use super::key_id::KeyId;
use super::paced::PacedSocket;

/// The largest message that may be sent or received.
pub const FRAME_BYTES_MAX: usize = 64 << 20;

/// How often each end of a session with the leader sends a heartbeat, if it has nothing else to send.
pub const BEAT_INTERVAL: Duration = Duration::from_millis(500);
/// After this much silence in such a session, the path is suspected and another is tried.
pub const QUIET_AFTER: Duration = Duration::from_millis(1250);

const LENGTH_BYTES: usize = size_of::<u32>();
const HEARTBEAT: [u8; LENGTH_BYTES] = [0; LENGTH_BYTES];
const READ_BYTES: usize = 4 << 10;
/// Queued messages share a write up to about this size, and larger buffers are not kept.
const BUFFER_BYTES: usize = 256 << 10;

/// How many bytes `value` takes in a message.
pub(crate) fn encoded_size(value: &impl Serialize) -> usize {
    tagged::encode(value).len()
}

/// An authenticated connection. Its halves can be moved to separate tasks.
pub struct Connection {
    /// The half that writes.
    pub sender: Sender,
    /// The half that reads.
    pub receiver: Receiver,
}

impl Connection {
    pub(super) fn new(stream: TlsStream<PacedSocket>, peer_key: KeyId) -> Connection {
        let (read, write) = tokio::io::split(stream);
        Connection {
            sender: Sender { stream: write, buffer: Vec::new(), echoes: None },
            receiver: Receiver {
                stream: read,
                peer_key,
                buffer: BytesMut::new(),
                silence_max: None,
                silence: Silence::default(),
            },
        }
    }

    /// See [`Sender::send`].
    pub async fn send<T: Serialize>(&mut self, message: &T) -> Result<(), WireError> {
        self.sender.send(message).await
    }

    /// Like [`send`](Self::send), but fails once the other end has taken nothing and sent nothing for `limit`.
    pub async fn send_unless_stalled<T: Serialize>(
        &mut self,
        message: &T,
        limit: Duration,
    ) -> Result<(), WireError> {
        let Connection { sender, receiver } = self;
        sender.append(message)?;
        for piece in std::mem::take(&mut sender.buffer).chunks(READ_BYTES * 4) {
            receiver.while_beating(limit, sender.stream.write_all(piece)).await??;
        }
        receiver.while_beating(limit, sender.flush()).await?
    }

    /// See [`Receiver::recv`].
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, WireError> {
        self.receiver.recv().await
    }

    /// Like [`Receiver::recv_unless_silent`], but sends heartbeats while a message is arriving. Its sender cannot see how
    /// much of it is still on the way, and so needs them to tell a narrow link from a dead one.
    pub async fn recv_acknowledging<T: DeserializeOwned>(&mut self, limit: Duration) -> Result<T, WireError> {
        loop {
            let before = self.receiver.buffer.len();
            match timeout(BEAT_INTERVAL, self.receiver.recv_unless_silent(limit)).await {
                Ok(message) => return message,
                Err(_) if self.receiver.buffer.len() == before => {}
                Err(_) => {
                    timeout(limit, self.sender.beat()).await.map_err(|_| WireError::Silent(limit))??
                }
            }
        }
    }

    /// From now on, [`Sender::forward`] sends heartbeats only while the other end is heard. That end then notices a
    /// cut in either direction. Only one end may do this, or a short silence would last for ever.
    pub fn echo_heartbeats(&mut self) {
        self.sender.echoes = Some(self.receiver.silence());
    }

    /// Copies what arrives on each of two connections to the other, until one of them ends.
    pub async fn splice(self, other: Connection) -> WireError {
        let Err(error) = tokio::select! {
            ended = self.receiver.copy_to(other.sender) => ended,
            ended = other.receiver.copy_to(self.sender) => ended,
        };
        error
    }
}

/// The writing half of a [`Connection`].
pub struct Sender {
    stream: WriteHalf<TlsStream<PacedSocket>>,
    buffer: Vec<u8>,
    /// Set by [`Connection::echo_heartbeats`].
    echoes: Option<Silence>,
}

impl Sender {
    /// Sends one message. If the future is dropped early, the connection must be dropped too.
    pub async fn send<T: Serialize>(&mut self, message: &T) -> Result<(), WireError> {
        self.append(message)?;
        self.flush().await
    }

    /// Sends a heartbeat.
    pub async fn beat(&mut self) -> Result<(), WireError> {
        self.buffer.extend(HEARTBEAT);
        self.flush().await
    }

    /// Sends what arrives in `outbox` until it closes, and a heartbeat whenever it has been empty for
    /// [`BEAT_INTERVAL`]. Messages that are waiting together share one write.
    pub async fn forward<T: Serialize>(
        &mut self,
        outbox: &mut mpsc::UnboundedReceiver<T>,
    ) -> Result<(), WireError> {
        loop {
            match timeout(BEAT_INTERVAL, outbox.recv()).await {
                Ok(Some(message)) => self.append(&message)?,
                Ok(None) => return Ok(()),
                Err(_) if self.echoes.as_ref().is_some_and(|silence| silence.duration() > QUIET_AFTER) => {}
                Err(_) => self.buffer.extend(HEARTBEAT),
            }
            while self.buffer.len() < BUFFER_BYTES
                && let Ok(message) = outbox.try_recv()
            {
                self.append(&message)?;
            }
            self.flush().await?;
        }
    }

    fn append<T: Serialize>(&mut self, message: &T) -> Result<(), WireError> {
        let message = tagged::encode(message);
        if message.len() > FRAME_BYTES_MAX {
            return Err(WireError::TooLarge(message.len()));
        }
        self.buffer.extend((message.len() as u32).to_be_bytes());
        self.buffer.extend(message);
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), WireError> {
        self.stream.write_all(&self.buffer).await?;
        self.buffer.clear();
        self.buffer.shrink_to(BUFFER_BYTES);
        Ok(self.stream.flush().await?)
    }
}

/// The reading half of a [`Connection`].
pub struct Receiver {
    stream: ReadHalf<TlsStream<PacedSocket>>,
    /// The key that the other end proved to hold.
    pub(crate) peer_key: KeyId,
    buffer: BytesMut,
    silence_max: Option<Duration>,
    /// Outlives a cancelled `recv`, so that calling it in a `select!` loop does not restart the clock.
    silence: Silence,
}

/// Since when a [`Receiver`] has been waiting for a byte. Time in which nobody reads from it does not count.
#[derive(Clone, Default)]
pub(super) struct Silence(Arc<Mutex<Option<Instant>>>);

impl Silence {
    pub(super) fn duration(&self) -> Duration {
        self.0.lock().unwrap().map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn begin(&self) -> Instant {
        *self.0.lock().unwrap().get_or_insert_with(Instant::now)
    }

    fn end(&self) {
        *self.0.lock().unwrap() = None;
    }
}

impl Receiver {
    /// Makes [`recv`](Self::recv) fail once no byte has arrived for `limit`. By default it waits for ever.
    pub fn limit_silence(&mut self, limit: Duration) {
        self.silence_max = Some(limit);
    }

    /// The next message. Dropping the future loses nothing.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, WireError> {
        Ok(self.recv_with_size().await?.0)
    }

    /// Like [`recv`](Self::recv), with the size in which the message travelled.
    pub(crate) async fn recv_with_size<T: DeserializeOwned>(&mut self) -> Result<(T, usize), WireError> {
        self.next_message(self.silence_max).await
    }

    /// Like [`recv`](Self::recv), with a limit on silence for this message alone.
    pub async fn recv_unless_silent<T: DeserializeOwned>(&mut self, limit: Duration) -> Result<T, WireError> {
        Ok(self.next_message(Some(limit)).await?.0)
    }

    /// Like [`recv`](Self::recv), but also fails once `limit` passes with nothing but heartbeats.
    pub async fn recv_unless_stuck<T: DeserializeOwned>(&mut self, limit: Duration) -> Result<T, WireError> {
        loop {
            let before = self.buffer.len().max(LENGTH_BYTES);
            match timeout(limit, self.recv()).await {
                Ok(message) => return message,
                Err(_) if self.buffer.len() > before => {}
                Err(_) => return Err(WireError::Silent(limit)),
            }
        }
    }

    async fn next_message<T: DeserializeOwned>(
        &mut self,
        silence_max: Option<Duration>,
    ) -> Result<(T, usize), WireError> {
        loop {
            match self.take_frame()? {
                Some(frame) if frame.is_empty() => {}
                Some(frame) => return Ok((tagged::decode(&frame)?, frame.len())),
                None => self.fill(silence_max).await?,
            }
        }
    }

    /// Does `work`, unless `limit` passes without a byte first. What arrives is left for [`recv`](Self::recv).
    async fn while_beating<T>(
        &mut self,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, WireError> {
        self.silence.end();
        let listen = async {
            while self.buffer.len() <= FRAME_BYTES_MAX {
                self.fill(Some(limit)).await?;
            }
            Err(WireError::TooLarge(self.buffer.len()))
        };
        let done = tokio::select! {
            biased;
            done = work => Ok(done),
            failed = listen => failed,
        };
        self.silence.end();
        done
    }

    pub(super) fn silence(&self) -> Silence {
        self.silence.clone()
    }

    async fn copy_to(mut self, mut sender: Sender) -> Result<Infallible, WireError> {
        loop {
            sender.buffer.extend_from_slice(&self.buffer);
            self.buffer.clear();
            sender.flush().await?;
            self.fill(self.silence_max).await?;
        }
    }

    fn take_frame(&mut self) -> Result<Option<BytesMut>, WireError> {
        let Some(header) = self.buffer.first_chunk::<LENGTH_BYTES>() else { return Ok(None) };
        let length = u32::from_be_bytes(*header) as usize;
        if length > FRAME_BYTES_MAX {
            return Err(WireError::TooLarge(length));
        }
        if self.buffer.len() < LENGTH_BYTES + length {
            return Ok(None);
        }
        self.buffer.advance(LENGTH_BYTES);
        let frame = self.buffer.split_to(length);
        if length > BUFFER_BYTES {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(Some(frame))
    }

    async fn fill(&mut self, silence_max: Option<Duration>) -> Result<(), WireError> {
        self.buffer.reserve(READ_BYTES);
        let since = self.silence.begin();
        let read = self.stream.read_buf(&mut self.buffer);
        let outcome = match silence_max {
            Some(limit) => timeout_at(since + limit, read).await.map_err(|_| WireError::Silent(limit))?,
            None => read.await,
        };
        self.silence.end();
        match outcome {
            Ok(0) => Err(WireError::Closed),
            Ok(_) => Ok(()),
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => Err(WireError::Closed),
            Err(error) => Err(error.into()),
        }
    }
}

/// Why a connection could not be made or used. The connection is useless afterwards.
#[derive(Debug, thiserror::Error)]
pub enum WireError {
    /// The socket or the TLS handshake failed.
    #[error("{0}")]
    Io(#[from] std::io::Error),
    /// The other side hung up.
    #[error("the connection was closed")]
    Closed,
    /// The other side sent nothing for too long.
    #[error("no answer for {0:?}")]
    Silent(std::time::Duration),
    /// A message is larger than a frame may be.
    #[error("a message of {0} bytes exceeds the limit of {FRAME_BYTES_MAX}")]
    TooLarge(usize),
    /// A frame did not hold the expected message.
    #[error("unreadable message: {0}")]
    Malformed(#[from] seedbed_format::encoding::Malformed),
    /// The certificates are unusable, or do not allow what was asked.
    #[error("{0}")]
    Untrusted(String),
    /// The other side has been told to refuse this process's key.
    #[error("the key {0} has been revoked; ask the cluster's operator for a new file")]
    Revoked(KeyId),
    /// The other side does not have this version of the protocol.
    #[error("it runs another release of seedbed; use the same one for coordinators, workers and clients")]
    OtherRelease,
    /// The other side has another idea of the cluster.
    #[error(transparent)]
    Disagreement(#[from] Disagreement),
}

impl WireError {
    /// Whether the two ends met and did not accept each other, so that trying again is unlikely to help.
    pub fn is_refusal(&self) -> bool {
        match self {
            // Bytes that are not TLS may be a proxy's error page, and an unknown protocol an upgrade that is under way.
            WireError::Io(error) => match error.get_ref().and_then(|error| error.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(_)) => true,
                Some(rustls::Error::AlertReceived(alert)) => {
                    use rustls::AlertDescription::{
                        BadCertificate, CertificateUnknown, DecryptError, UnknownCA,
                    };
                    matches!(alert, BadCertificate | CertificateUnknown | DecryptError | UnknownCA)
                }
                _ => false,
            },
            WireError::Untrusted(_) | WireError::Revoked(_) | WireError::Disagreement(_) => true,
            _ => false,
        }
    }
}
