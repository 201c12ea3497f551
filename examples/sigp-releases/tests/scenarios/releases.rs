//! The one adapter, compiled against each old release.

#![expect(clippy::duplicate_mod, reason = "each copy names a different `discv5`")]

macro_rules! release {
    ($name:ident, $krate:ident, $target:ty, $talk_target:expr) => {
        #[path = "../../../sigp-discv5/src"]
        pub mod $name {
            mod node;
            pub type Node = seedbed::Tokio<node::Sigp>;

            mod release {
                pub use $krate::{self as discv5, enr};

                pub fn talk_target(record: discv5::Enr) -> $target {
                    $talk_target(record)
                }
            }
        }
    };
}

release!(v0_7, discv5_0_7, discv5::Enr, std::convert::identity);
release!(v0_8, discv5_0_8, discv5::Enr, std::convert::identity);
release!(v0_11, discv5_0_11, discv5::NodeContact, |record| {
    discv5::NodeContact::try_from_enr(record, discv5::IpMode::Ip4).expect("the kit's records give an address")
});

pub mod v0_12 {
    pub type Node = seedbed::Tokio<sigp_discv5::Sigp>;
}
