//! Each release of the crate, with its default settings.

macro_rules! release {
    ($name:ident = $krate:ident $($rest:tt)*) => {
        pub mod $name {
            seedbed_sigp::release!(pub Release = $krate $($rest)*);

            pub type Node = seedbed_sigp::Sigp<Plain>;

            #[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
            pub struct Plain {
                pub sends: u8,
            }

            impl seedbed_sigp::Client for Plain {
                type Release = Release;

                fn config() -> $krate::Config {
                    $krate::ConfigBuilder::new(Default::default()).build()
                }

                fn adjust(&self, config: &mut $krate::Config) {
                    config.request_retries = self.sends;
                }
            }
        }
    };
}

release!(v0_7 = discv5_0_7, discv5_0_7::enr, talks_to = |record, _| record);
release!(v0_8 = discv5_0_8, discv5_0_8::enr, talks_to = |record, _| record);
release!(v0_11 = discv5_0_11, discv5_0_11::enr);
release!(v0_12 = discv5, enr);
