//! How nodes stop, return, exit and get stuck.

mod busy_holders;
mod busy_loops;
mod calm_nodes;
mod halts;
mod held_up_loops;
mod hidden_loops;
mod last_acts;
mod loops_under_faults;
mod processes;
mod rest_of_turn;
mod returns;
mod signals;
mod stuck_nodes;
mod work_at_an_exit;

use canaries::fixture;
