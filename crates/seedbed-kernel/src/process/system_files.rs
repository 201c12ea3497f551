//! The files that every Linux machine has, and that libraries read to learn about it. Any other is absent.

use super::identity::{HOME, USER_ID, USER_NAME};
use super::machine::{MEMORY, RELEASE};
use crate::Kernel;

impl Kernel {
    /// The contents of the system's file at an absolute path. A file on the node's own disk takes its place.
    pub(crate) fn system_file(&self, path: &[u8]) -> Option<Vec<u8>> {
        let (name, processors) = (self.host_name(), 0..self.processors());
        let text = match str::from_utf8(path).ok()? {
            // This counts the snapshots of a virtual machine. Where it exists, aws-lc seeds itself from `getrandom`, and
            // not from thousands of trapped readings of the cycle counter.
            "/dev/sysgenid" => return Some(0u32.to_ne_bytes().into()),
            "/etc/hostname" | "/proc/sys/kernel/hostname" => name,
            "/etc/hosts" => format!("127.0.0.1 localhost\n::1 localhost\n{} {name}", self.setup.address.ip()),
            // This is the node's own machine, which forwards queries to the name server.
            "/etc/resolv.conf" => "nameserver 127.0.0.1".into(),
            "/etc/machine-id" => format!("{:032x}", self.setup.machine_key()),
            "/etc/os-release" => "NAME=\"Linux\"\nID=linux".into(),
            "/etc/passwd" => format!("{USER_NAME}:x:{USER_ID}:{USER_ID}::{HOME}:/bin/sh"),
            "/proc/sys/kernel/osrelease" => RELEASE.into(),
            "/proc/uptime" => {
                format!("{}.{:02} 0.00", self.uptime().as_secs(), self.uptime().subsec_millis() / 10)
            }
            "/proc/loadavg" => format!("0.00 0.00 0.00 1/1 {}", self.process_id()),
            // Runtimes such as Node.js fail without these. The process always has 1 GiB, of which 64 MiB are resident.
            "/proc/self/stat" if self.files.runs_image => {
                let (id, rest) = (self.process_id(), " 0".repeat(28));
                format!("{id} (node) R 1 {id} {id} 0 -1 0 0 0 0 0 0 0 0 0 20 0 1 0 0 1073741824 16384{rest}")
            }
            "/proc/self/statm" if self.files.runs_image => "262144 16384 0 0 0 16384 0".into(),
            "/proc/meminfo" => {
                let (total, free) = (MEMORY >> 10, MEMORY >> 11);
                format!("MemTotal: {total} kB\nMemFree: {free} kB\nMemAvailable: {free} kB")
            }
            "/proc/cpuinfo" => {
                let describe = |id| {
                    format!(
                        "processor\t: {id}\nphysical id\t: 0\ncore id\t\t: {id}\ncpu cores\t: {}\n",
                        self.processors()
                    )
                };
                Vec::from_iter(processors.map(describe)).join("\n")
            }
            "/proc/stat" => {
                let names = [String::new()].into_iter().chain(processors.map(|id| id.to_string()));
                let times = String::from_iter(names.map(|id| format!("cpu{id}  0 0 0 0 0 0 0 0 0 0\n")));
                format!("{times}btime {}", (self.calendar() - self.uptime()).as_secs())
            }
            "/sys/devices/system/cpu/online" | "/sys/devices/system/cpu/possible" => {
                format!("0-{}", processors.end - 1)
            }
            _ => return None,
        };
        Some((text + "\n").into_bytes())
    }
}
