mod datagrams;
mod mesh;
mod recall;
mod sharing;
mod threads;
