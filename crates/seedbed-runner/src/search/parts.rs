//! Scenarios in which only some attempts reach a searched part.
//!
//! An attempt that reaches one describes all that came before as one transition. One that reaches none cannot know that its
//! scenario has any, and describes every event. The two share no prefix, so the second is made to look like the first.

use seedbed_format::search::{Footprint, Path, Transition};

/// What the attempts so far have shown of the scenario's parts.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Parts {
    Unknown,
    /// None has reached one.
    Absent,
    /// One has since, so the search must start again.
    FoundLate,
    /// It has started again, and no attempt has reached one since.
    Sought,
    Present,
}

impl Parts {
    /// Takes in a path, and confines it if the scenario is known to have a part.
    pub fn take(&mut self, path: &mut Path) {
        *self = match (*self, path.is_confined) {
            (Self::Unknown | Self::Absent, false) => Self::Absent,
            (Self::Absent | Self::FoundLate, _) => Self::FoundLate,
            (_, true) => Self::Present,
            (known, false) => {
                confine(path);
                known
            }
        };
    }
}

/// Leaves of a path only the choices that are tried outside a part.
fn confine(path: &mut Path) {
    let Some(first) = path.transitions.first() else { return };
    let choices = path.transitions.iter().flat_map(|transition| &transition.choices);
    let whole = Transition {
        footprint: Footprint::World,
        choices: choices.filter(|choice| !choice.is_fault && choice.tie.is_none()).cloned().collect(),
        created: Vec::new(),
        hidden: Vec::new(),
        is_last: true,
        ..first.clone()
    };
    *path = Path { transitions: vec![whole], limits: path.limits, ..Path::default() };
}
