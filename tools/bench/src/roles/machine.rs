//! Describes the machine that a role runs on.

use anyhow::Result;
use procfs::{CpuInfo, Current, Meminfo};

use crate::logs::Machine;

pub(super) fn describe() -> Result<Machine> {
    Ok(Machine {
        host: std::fs::read_to_string("/proc/sys/kernel/hostname")?.trim().to_owned(),
        cpu: CpuInfo::current()?.model_name(0).unwrap_or("unknown").to_owned(),
        cores: std::thread::available_parallelism()?.get(),
        memory_bytes: Meminfo::current()?.mem_total,
    })
}
