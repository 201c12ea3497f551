//! The name server among the other nodes, and the addresses that are foretold.

use crate::places::{at, is_rejected};
use seedbed_sim::{Families, Place};

#[test]
fn the_name_server_takes_no_address_that_was_meant_for_another_node() {
    is_rejected(
        |sim| {
            sim.set_place(Place::Internet);
            sim.view().address(sim.next_node());
            sim.add_text("example", "text");
            Ok(())
        },
        "said that it would be at",
    );
    is_rejected(
        |sim| {
            sim.set_address(sim.next_node(), at("203.0.113.9:30303"));
            sim.add_text("example", "text");
            Ok(())
        },
        "the name server would get the address",
    );
}

#[test]
fn a_foretold_address_must_be_of_a_family_that_the_node_has() {
    is_rejected(
        |sim| {
            sim.view().address(sim.next_node());
            sim.set_families(Families::V6);
            sim.start("ada", ());
            Ok(())
        },
        "said that it would be at 10.0.0.1",
    );
}
