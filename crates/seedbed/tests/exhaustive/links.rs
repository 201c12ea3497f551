//! Datagrams whose place on their link is not the usual one.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed_runner::Search;

use crate::node::NOTE;
use crate::{outcomes, run, runner, searched, set};

seedbed::kinds! { Ordinary, Urgent }

/// Sends letters, of which the capitals are urgent, and reports those that it gets.
struct Speller;

impl Node for Speller {
    type Config = ();
    type Command = (SocketAddr, char);
    type Event = char;

    fn boot(_: &(), _: &mut Context<char>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<char>, (to, letter): Self::Command) {
        match letter.is_uppercase() {
            true => cx.send(to, &[letter as u8], Urgent),
            false => cx.send(to, &[letter as u8], Ordinary),
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<char>, _: SocketAddr, payload: &[u8]) {
        cx.emit(&payload[0].into());
    }
}

/// Spells a word by itself, and waits for 100 ms at each space.
struct Reciter(SocketAddr, String);

impl Node for Reciter {
    type Config = (SocketAddr, String);
    type Command = (SocketAddr, char);
    type Event = char;

    fn boot((to, text): &Self::Config, cx: &mut Context<char>) -> Self {
        (0..text.split(' ').count() as u64).for_each(|word| _ = cx.set_timer(millis(1 + 100 * word), word));
        Self(*to, text.clone())
    }

    fn on_timer(&mut self, cx: &mut Context<char>, word: u64) {
        let word = self.1.split(' ').nth(word as usize).unwrap();
        word.chars().for_each(|letter| Speller.on_command(cx, (self.0, letter)));
    }

    fn on_datagram(&mut self, _: &mut Context<char>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(faults = [delay], params(text = ""))]
fn spared_delays(sim: &mut Sim<Speller>) -> Outcome {
    sim.spare(packet!(Urgent), Faults::DELAY);
    let (bob, text): (_, String) = (sim.start("bob", ()), sim.param("text")?);
    sim.start_as::<Reciter>("ada", (sim.view().address(bob), text.clone()));
    let mut heard = String::new();
    for _ in text.matches(char::is_alphabetic) {
        heard.push(sim.wait(event!(_).on(bob)).within(secs(5))?.event);
    }
    sim.reached(&format!("{NOTE}{heard}"));
    Ok(())
}

#[test]
fn a_datagram_that_is_spared_delays_overtakes_what_a_delay_holds_up() {
    let orders = |text| searched("spared_delays", &[("text", text)]);
    assert_eq!(orders("a B"), set(&["aB", "Ba"]));
    assert_eq!(orders("a BC"), set(&["aBC", "BaC", "BCa"]));
    assert_eq!(orders("a Bc"), set(&["aBc", "Bac"]));
    assert_eq!(orders("a bC"), set(&["abC", "aCb", "Cab"]));
}

#[seedbed::scenario(params(is_given = true))]
fn later_address(sim: &mut Sim<Speller>) -> Outcome {
    let address = SocketAddr::from(([203, 0, 113, 9], 30303));
    let ada = sim.start("ada", ());
    sim.command(ada, (address, 'a'));
    sim.run_for(millis(30))?;
    if sim.param("is_given")? {
        sim.set_address(sim.next_node(), address);
    }
    sim.start("bob", ());
    sim.never("bob hears", event!(_)).during(secs(1))
}

#[test]
fn a_datagram_whose_address_is_given_out_while_it_could_travel_is_a_gap() {
    assert_eq!(searched("later_address", &[("is_given", "false")]), set(&[""]));
    let (_, summary) = outcomes(&mut runner(), Search::new(run("later_address", &[])));
    assert!(summary.to_string().contains("before its address was given"), "{summary}");
}
