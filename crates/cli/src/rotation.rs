//! Keeps a node's log from filling its disk.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::{thread, time::Duration};

const LIMIT_BYTES: u64 = 16 << 20;
const CHECK_PERIOD: Duration = Duration::from_secs(2);

pub fn keep_short(log: PathBuf) {
    thread::spawn(move || {
        loop {
            thread::sleep(CHECK_PERIOD);
            // There is nowhere to complain but the log itself.
            let _ = rotate(&log);
        }
    });
}

/// Workers have the file open for appending, so it is copied and emptied rather than renamed.
fn rotate(log: &Path) -> io::Result<()> {
    if log.metadata()?.len() > LIMIT_BYTES {
        let mut file = OpenOptions::new().read(true).write(true).open(log)?;
        file.seek(SeekFrom::End(-(LIMIT_BYTES as i64)))?;
        let kept = File::create(log.with_extension("log.1"))
            .and_then(|mut old| io::copy(&mut (&file).take(LIMIT_BYTES), &mut old));
        file.set_len(0)?;
        kept?;
    }
    Ok(())
}
