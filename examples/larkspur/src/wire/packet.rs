//! Packets: a masking IV, a header masked with the recipient's id, and an encrypted message.
//!
//! To send, [`Header::write`] then [`seal`] then [`mask`]. To receive, [`Packet::unmask`] then
//! [`Packet::open`].

use super::message::Message;
use super::{Malformed, require};
use crate::cipher::{self, Cipher, Key, Masking, Nonce};
use crate::curve::{PublicKey, Signature};
use crate::id::Id;

/// The longest datagram that discv5 allows.
pub const DATAGRAM_MAX: usize = 1280;
/// The longest message that fits behind an [`Auth::Message`] header.
pub const MESSAGE_MAX: usize = DATAGRAM_MAX - FIXED_LEN - size_of::<Id>() - cipher::TAG_LEN;

/// A challenge's IV and unmasked header, which the handshake signs and derives keys from.
pub type ChallengeData = [u8; DATAGRAM_MIN];

const DATAGRAM_MIN: usize = 63;
const IV_LEN: usize = 16;
/// The IV, protocol, flag, nonce and authdata length.
const FIXED_LEN: usize = IV_LEN + 23;
const PROTOCOL: [u8; 8] = *b"discv5\x00\x01";
/// The lengths of a signature and an ephemeral key in the only identity scheme, "v4".
const V4_LENGTHS: [u8; 2] = [64, 33];

/// What precedes a packet's message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header<'a> {
    /// Makes equal headers look different once masked.
    pub iv: [u8; IV_LEN],
    /// The message's nonce. A challenge echoes the nonce of the packet that drew it.
    pub nonce: Nonce,
    /// The part that depends on the packet's flag.
    pub auth: Auth<'a>,
}

/// A header's flag and authdata.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Auth<'a> {
    /// A message within a session, or an opener.
    Message {
        /// The sender.
        source: Id,
    },
    /// WHOAREYOU.
    Challenge {
        /// Makes this challenge unlike any other.
        id_nonce: [u8; 16],
        /// The sequence number that the challenger holds for the recipient, or 0.
        known_seq: u64,
    },
    /// The answer to a challenge.
    Handshake(Handshake<'a>),
}

/// The authdata that answers a challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handshake<'a> {
    /// The sender.
    pub source: Id,
    /// Proves that the sender holds its node key.
    pub signature: &'a Signature,
    /// The sender's half of the key agreement.
    pub ephemeral: &'a PublicKey,
    /// The sender's record, or nothing if the challenger has it.
    pub record: &'a [u8],
}

impl Header<'_> {
    /// Replaces the contents of `out` with this header, unmasked.
    #[inline(always)]
    pub fn write(&self, out: &mut Vec<u8>) {
        match &self.auth {
            Auth::Message { source } => self.write_fields(out, 0, &[&source.0]),
            Auth::Challenge { id_nonce, known_seq } => {
                self.write_fields(out, 1, &[id_nonce, &known_seq.to_be_bytes()])
            }
            Auth::Handshake(Handshake { source, signature, ephemeral, record }) => {
                self.write_fields(out, 2, &[&source.0, &V4_LENGTHS, *signature, *ephemeral, record]);
            }
        }
    }

    /// Inlined, so that each copy has a known length.
    #[inline(always)]
    fn write_fields(&self, out: &mut Vec<u8>, flag: u8, authdata: &[&[u8]]) {
        let authdata_len = authdata.iter().map(|field| field.len() as u16).sum::<u16>();
        out.clear();
        out.extend_from_slice(&self.iv);
        out.extend_from_slice(&PROTOCOL);
        out.push(flag);
        out.extend_from_slice(&self.nonce);
        out.extend_from_slice(&authdata_len.to_be_bytes());
        authdata.iter().for_each(|field| out.extend_from_slice(field));
    }
}

/// Appends `message`, encrypted, to the unmasked header in `packet`.
pub fn seal(packet: &mut Vec<u8>, cipher: &Cipher, nonce: &Nonce, message: &Message) {
    seal_with(packet, cipher, nonce, |out| message.encode(out));
}

/// [`seal`], for the message that `encode` appends.
#[inline]
pub(crate) fn seal_with(
    packet: &mut Vec<u8>,
    cipher: &Cipher,
    nonce: &Nonce,
    encode: impl FnOnce(&mut Vec<u8>),
) {
    let header_len = packet.len();
    encode(packet);
    let (header, body) = packet.split_at_mut(header_len);
    let tag = cipher.seal(nonce, header, body);
    packet.extend_from_slice(&tag);
}

/// Masks the header of a packet that [`Header::write`] began, which makes it a datagram for the owner of `masking`.
pub fn mask(packet: &mut [u8], masking: &Masking) {
    let header_len = FIXED_LEN + authdata_len(packet);
    let (iv, header) = packet[..header_len].split_first_chunk_mut().expect("a header starts with its IV");
    masking.apply(iv, header);
}

/// A received packet, its message still encrypted.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a> {
    /// The decoded header.
    pub header: Header<'a>,
    /// The IV and unmasked header: a message's associated data, or a challenge's [`ChallengeData`].
    pub header_bytes: &'a [u8],
    ciphertext: &'a [u8],
}

impl<'a> Packet<'a> {
    /// Decodes a datagram addressed to the owner of `masking`, unmasking its header into `scratch`.
    pub fn unmask(
        datagram: &'a [u8],
        masking: &Masking,
        scratch: &'a mut Vec<u8>,
    ) -> Result<Self, Malformed> {
        require((DATAGRAM_MIN..=DATAGRAM_MAX).contains(&datagram.len()), "a datagram of illegal length")?;
        // The header's length is itself masked. Guessing the commonest one saves a second pass.
        let guess = FIXED_LEN + size_of::<Id>();
        let header_len = match datagram.get(..guess) {
            Some(start) => unmask_start(start, masking, scratch),
            None => unmask_start(datagram, masking, scratch),
        };
        require(header_len <= datagram.len(), "a header longer than its datagram")?;
        if header_len > guess {
            unmask_start(&datagram[..header_len], masking, scratch);
        }
        let (header_bytes, ciphertext) = (&scratch[..header_len], &datagram[header_len..]);
        let header = read_header(header_bytes)?;
        let is_challenge = matches!(header.auth, Auth::Challenge { .. });
        require(!is_challenge || ciphertext.is_empty(), "a challenge with a message")?;
        Ok(Packet { header, header_bytes, ciphertext })
    }

    /// Decrypts the message into `message`, and says whether it was sealed with `key`.
    #[must_use]
    pub fn open(&self, key: &Key, message: &mut Vec<u8>) -> bool {
        let Some((body, tag)) = self.ciphertext.split_last_chunk() else { return false };
        message.clear();
        message.extend_from_slice(body);
        cipher::open(key, &self.header.nonce, self.header_bytes, message, tag)
    }
}

/// Unmasks the start of a datagram into `scratch`, and returns the length of its header. Inlined, for a copy of known length.
#[inline(always)]
fn unmask_start(start: &[u8], masking: &Masking, scratch: &mut Vec<u8>) -> usize {
    scratch.clear();
    scratch.extend_from_slice(start);
    let (iv, header) = scratch.split_first_chunk_mut().expect("the length was checked");
    masking.apply(iv, header);
    FIXED_LEN + authdata_len(scratch)
}

fn authdata_len(unmasked: &[u8]) -> usize {
    u16::from_be_bytes([unmasked[FIXED_LEN - 2], unmasked[FIXED_LEN - 1]]).into()
}

fn read_header(mut bytes: &[u8]) -> Result<Header<'_>, Malformed> {
    let rest = &mut bytes;
    let iv = *take(rest)?;
    require(*take(rest)? == PROTOCOL, "another protocol, or a packet for another node")?;
    let (&[flag], &nonce, _authdata_len) = (take(rest)?, take(rest)?, take::<2>(rest)?);
    let auth = match flag {
        0 => Auth::Message { source: Id(*take(rest)?) },
        1 => Auth::Challenge { id_nonce: *take(rest)?, known_seq: u64::from_be_bytes(*take(rest)?) },
        2 => {
            let source = Id(*take(rest)?);
            require(*take(rest)? == V4_LENGTHS, "an unknown identity scheme")?;
            let (signature, ephemeral) = (take(rest)?, take(rest)?);
            Auth::Handshake(Handshake { source, signature, ephemeral, record: std::mem::take(rest) })
        }
        _ => return Err(Malformed("an unknown flag")),
    };
    require(rest.is_empty(), "authdata too long for its flag")?;
    Ok(Header { iv, nonce, auth })
}

fn take<'a, const N: usize>(bytes: &mut &'a [u8]) -> Result<&'a [u8; N], Malformed> {
    let (taken, rest) = bytes.split_first_chunk().ok_or(Malformed("authdata too short for its flag"))?;
    *bytes = rest;
    Ok(taken)
}
