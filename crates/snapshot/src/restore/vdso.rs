//! The C library remembers where the kernel's functions for reading clocks were, and the kernel here may be another.
//!
//! So the image keeps its copy of the old vDSO, whose headers the dynamic linker still reads, but each function in it
//! now begins with a jump. That leads through a table, in the page before, to the function of the same name here.

use object::Endianness;
use object::elf::{FileHeader64, SHT_DYNSYM, STT_FUNC};
use object::read::elf::{FileHeader, Sym};

use crate::sys::PAGE_BYTES;
use crate::{Refused, arch};

const TABLE_ENTRY_BYTES: usize = 16;

/// A vDSO, and the address at which it will be.
type Vdso<'a> = (&'a [u8], usize);

/// The bytes to write, and where.
pub fn redirections(old: Vdso, new: Option<Vdso>) -> Result<Vec<(usize, Vec<u8>)>, Refused> {
    let unreadable = |_| Refused::Failed("a vDSO cannot be read".into());
    let present = new.map(functions).transpose().map_err(unreadable)?.unwrap_or_default();
    let mut patches = Vec::new();
    let table = (old.1 - PAGE_BYTES..old.1).step_by(TABLE_ENTRY_BYTES);
    for ((name, address), entry) in functions(old).map_err(unreadable)?.into_iter().zip(table) {
        let same = present.iter().find(|(other, _)| *other == name);
        let way = match (name, same) {
            // Its caller holds state whose form is the old kernel's.
            (b"getrandom", _) => arch::call_stub(libc::SYS_getrandom),
            (_, Some((_, address))) => arch::far_jump(*address),
            (b"clock_gettime" | b"clock_getres" | b"gettimeofday" | b"time" | b"getcpu", None) => {
                let name = String::from_utf8_lossy(name);
                return Err(Refused::Lacking(vec![format!("a kernel whose vDSO has {name}")]));
            }
            // No call has that number, so its caller is told that there is no such function.
            (_, None) => arch::call_stub(-1),
        };
        patches.extend([(entry, way), (address, arch::near_jump(address, entry))]);
    }
    Ok(patches)
}

/// Where in the table an old vDSO's function leads.
pub fn entry_of(old: Vdso, name: &[u8]) -> std::io::Result<usize> {
    let place = functions(old).map_err(std::io::Error::other)?.iter().position(|(other, _)| *other == name);
    Ok(old.1 - PAGE_BYTES + place.ok_or(std::io::ErrorKind::NotFound)? * TABLE_ENTRY_BYTES)
}

fn functions((code, start): Vdso<'_>) -> object::Result<Vec<(&[u8], usize)>> {
    let header = FileHeader64::<Endianness>::parse(code)?;
    let endian = header.endian()?;
    let symbols = header.sections(endian, code)?.symbols(endian, code, SHT_DYNSYM)?;
    let named = symbols.iter().filter(|symbol| symbol.st_type() == STT_FUNC).filter_map(|symbol| {
        let name = symbol.name(endian, symbols.strings()).ok()?.strip_prefix(b"__vdso_")?;
        Some((name, start + symbol.st_value(endian) as usize))
    });
    Ok(named.collect())
}
