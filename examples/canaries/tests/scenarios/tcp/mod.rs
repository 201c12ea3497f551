//! TCP between nodes. The kernel's own tests compare its calls with Linux.

mod echo;
mod integrity;
mod planted;
mod scripts;
