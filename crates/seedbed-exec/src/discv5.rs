//! A discv5 program with no driver, which the discovery kit judges by its datagrams.
//!
//! ```
//! use seedbed::discovery::{Kit, Profile};
//! use seedbed::prelude::*;
//! use seedbed_exec::Executable;
//! use seedbed_exec::discv5::{Config, Tapped};
//!
//! fn three_nodes_join(sim: &mut Sim<Tapped>) -> Outcome {
//!     let arguments = ["--listen={address}", "--key={secret}", "--bootnodes={bootnodes}"];
//!     let node = Config::for_run(sim, 3, Executable::new("mine", "/bin/node").args(arguments), Profile::TAP_ALONE);
//!     let mut sim = Kit::new(sim);
//!     sim.start_many(3, node);
//!     sim.run_for(secs(10))
//! }
//! ```

use std::net::SocketAddr;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use seedbed_discv5::{Keyring, Onlooker};
use seedbed_host::{Blocking, BlockingNode, Link};
use seedbed_node::discovery::{Command, DiscoveryConfig, Event, Identity, Profile, Record};
use seedbed_sim::{Launch, Sim};
use serde::{Deserialize, Serialize};

use crate::Executable;
use crate::process::Reader;

/// The type of such a node, as in `NodeType::of::<Tapped>` or `kit.start_as::<Tapped>`.
pub type Tapped = Blocking<TappedNode>;

/// The adapter behind [`Tapped`].
pub struct TappedNode;

/// What one [`Tapped`] node runs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Config {
    executable: Executable,
    identity: Identity,
    keyring: Keyring,
    /// Only the kit reads it, so the node's copy lacks it.
    #[serde(skip)]
    profile: Option<Profile>,
}

impl PartialEq for Config {
    fn eq(&self, other: &Self) -> bool {
        let Self { executable, identity, keyring, profile: _ } = self;
        (executable, identity, keyring) == (&other.executable, &other.identity, &other.keyring)
    }
}

impl Config {
    /// What the kit needs to configure any of the first `nodes` nodes of a run.
    ///
    /// In the executable's arguments and variables, `{secret}` becomes the node's key in hex, and `{bootnodes}` its bootnodes
    /// as `enr:` texts with commas between them. The program must sign its own record, and listen on UDP at `{address}`.
    ///
    /// # Panics
    /// If nothing mentions `{secret}`, or the profile does not end in `..Profile::TAP_ALONE`.
    #[track_caller]
    pub fn for_run<L: Launch>(
        sim: &Sim<L>,
        nodes: u32,
        executable: Executable,
        profile: Profile,
    ) -> impl Fn(Identity, Vec<Record>) -> Self + Clone + use<L> {
        assert!(
            executable.mentions("{secret}"),
            "a tapped executable must be given its key, with `{{secret}}`"
        );
        assert!(profile.tap_alone, "the profile of a tapped executable must end in `..Profile::TAP_ALONE`");
        let keyring = Keyring::of(sim, nodes);
        move |identity, bootnodes| {
            let text = |record: &Record| format!("enr:{}", BASE64_URL_SAFE_NO_PAD.encode(&record.bytes));
            let executable = (executable.clone())
                .filled("{secret}", hex::encode(identity.secret))
                .filled("{bootnodes}", Vec::from_iter(bootnodes.iter().map(text)).join(","));
            Self { executable, identity, keyring: keyring.clone(), profile: Some(profile.clone()) }
        }
    }
}

impl DiscoveryConfig for Config {
    const HAS_NO_ADAPTER: bool = true;

    fn profile(&self) -> Profile {
        self.profile.clone().expect("the kit has the configuration that `for_run` made")
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> Record {
        seedbed_discv5::provisional_record(identity, addr)
    }

    fn second_address(record: &Record) -> Option<SocketAddr> {
        seedbed_discv5::record::second_address(record)
    }
}

impl BlockingNode for TappedNode {
    type Config = Config;
    type Command = Command;
    type Event = Event;

    fn main(Config { executable, identity, keyring, .. }: Config, link: Link<Tapped>) {
        executable.run_and_watch(
            link.address(),
            move |_| {
                link.blocking_command();
                panic!("the scenario gave a command to an executable that has no driver");
            },
            Reader {
                hear: Box::new(move |_, line| link.publish("last line", &line.to_owned())),
                emits_lines: false,
            },
            move || Onlooker::attach(link, &identity, keyring),
        )
    }
}
