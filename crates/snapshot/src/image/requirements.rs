use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::LibraryCache;
use super::carried::MAX_SPARED_BYTES;
use super::files::{self, NeededFile, OpenedFile, Purpose};
use crate::{Refused, arch, process};

/// What a machine must have in order to restore an image. It is small, and can be checked without the image.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Requirements {
    /// All that the writer's processor had, since libraries choose their code as they load.
    instruction_sets: Vec<String>,
    register_layout: String,
    has_threads: bool,
    pub(super) files: Vec<NeededFile>,
    /// Folders and devices.
    #[serde(with = "crate::stored_path")]
    paths: Vec<PathBuf>,
    /// The working folder, which is made again if it has gone.
    #[serde(with = "crate::stored_path")]
    pub(crate) directory: PathBuf,
}

impl Requirements {
    pub(crate) fn here(has_threads: bool, files: Vec<NeededFile>, paths: Vec<PathBuf>) -> io::Result<Self> {
        let register_layout = arch::register_layout(has_threads);
        let (instruction_sets, directory) = (instruction_sets()?, crate::process::working_folder());
        Ok(Requirements { instruction_sets, register_layout, has_threads, files, paths, directory })
    }

    /// For the same process at a later output snapshot.
    pub(crate) fn renewed(&self, has_threads: bool, paths: Vec<PathBuf>) -> Self {
        // Asking the processor is slow in a virtual machine.
        let is_same = has_threads == self.has_threads;
        let register_layout = if is_same { self.register_layout.clone() } else { arch::register_layout(has_threads) };
        Requirements {
            register_layout,
            has_threads,
            paths,
            directory: crate::process::working_folder(),
            ..self.clone()
        }
    }

    pub(crate) fn with_files(self, files: Vec<NeededFile>) -> Self {
        Requirements { files, ..self }
    }

    pub(crate) fn path_of(&self, file: super::FileId) -> &Path {
        &self.files[file.0].path
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("they were decoded from an index")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Refused> {
        postcard::from_bytes(bytes).map_err(|_| Refused::Damaged("its requirements cannot be read".into()))
    }

    /// Whether a machine that would do for the one would do for the other.
    pub fn are_like(&self, other: &Requirements) -> bool {
        let rest = |it: &Requirements| Requirements { files: Vec::new(), paths: Vec::new(), ..it.clone() };
        rest(self) == rest(other) && self.are_among(other) && other.are_among(self)
    }

    /// As to files and paths, in any order. Most are at the same places.
    fn are_among(&self, other: &Requirements) -> bool {
        let is_there = |(place, file): (usize, &NeededFile)| {
            file.is_segment() || other.files.iter().skip(place).chain(&other.files).any(|it| it.is_same_need(file))
        };
        self.files.iter().enumerate().all(is_there) && self.paths.iter().all(|path| other.paths.contains(path))
    }

    /// Each is the path of a file of the image, and that of another to be used in its place unchecked. A folder is only
    /// not looked for.
    pub fn with_substitutes(mut self, substitutes: &[(PathBuf, PathBuf)]) -> Self {
        for (path, other) in substitutes {
            self.files.iter_mut().filter(|it| it.path == *path).for_each(|it| it.substitute(other));
            self.paths.retain(|it| it != path);
        }
        self
    }

    /// The programs and libraries that it does not carry.
    pub fn libraries(&self) -> impl Iterator<Item = &Path> {
        self.files.iter().filter(|file| file.is_library()).map(|file| &*file.path)
    }

    /// Whether `copy` holds what the image knows as `library`.
    pub fn is_copy(&self, library: &Path, copy: &Path) -> bool {
        self.files.iter().any(|file| file.path == library && file.has_copy_at(copy))
    }

    /// Names each thing that this machine lacks. It may read files, and so take a while.
    pub fn lacking(&self, library_cache: Option<LibraryCache>) -> Vec<String> {
        self.open_files(library_cache).err().unwrap_or_default()
    }

    /// Of as many of its libraries and large inputs as it can. The image fits this machine just as well without them,
    /// for now.
    pub fn cache_all(&self, library_cache: LibraryCache) {
        if let Ok(boot) = files::boot() {
            self.files.iter().for_each(|file| _ = file.cache_file(library_cache, boot));
            for purpose in [Purpose::Code, Purpose::Read] {
                let large = self.files.iter().filter(|file| file.is_large(purpose));
                if large.clone().map(|file| file.bytes).sum::<u64>() <= MAX_SPARED_BYTES {
                    large.for_each(|file| _ = file.cache_large_file(library_cache, boot));
                }
            }
        }
    }

    /// The files, in order, if nothing at all is lacking.
    pub(crate) fn open_files(&self, library_cache: Option<LibraryCache>) -> Result<Vec<OpenedFile>, Vec<String>> {
        if let Some(shortcoming) = process::shortcoming() {
            return Err(vec![shortcoming.into()]);
        }
        let unreadable = |error| vec![format!("a readable /proc: {error}")];
        let (present, boot) = (instruction_sets().map_err(unreadable)?, files::boot().map_err(unreadable)?);
        let absent: Vec<&str> =
            self.instruction_sets.iter().filter(|it| !present.contains(it)).map(|it| &**it).collect();
        let mut lacking = Vec::new();
        let layout = arch::register_layout(self.has_threads);
        if !absent.is_empty() {
            lacking.push(format!("a processor with {}", absent.join(", ")));
        } else if layout != self.register_layout {
            lacking.push(format!("a processor whose registers are {}, not {layout}", self.register_layout));
        }
        let directory = Some(&self.directory).filter(|directory| !files::can_make_folder(directory));
        let absent = self.paths.iter().filter(|path| !path.exists()).chain(directory);
        lacking.extend(absent.map(|path| path.display().to_string()));
        let files = self
            .files
            .iter()
            .filter_map(|file| file.open(library_cache, boot).map_err(|it| lacking.push(it)).ok())
            .collect();
        if lacking.is_empty() { Ok(files) } else { Err(lacking) }
    }
}

fn instruction_sets() -> io::Result<Vec<String>> {
    let mut lines = BufReader::new(File::open("/proc/cpuinfo")?).lines().map_while(Result::ok);
    let flags = lines.find(|line| line.starts_with("flags")).unwrap_or_default();
    Ok(flags.split_whitespace().filter(|flag| arch::is_instruction_set(flag)).map(String::from).collect())
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn a_lesser_processor_is_told_which_instructions_it_lacks() {
        let mut needed = Requirements::here(false, vec![], vec![]).unwrap();
        assert_eq!(needed.lacking(None), [""; 0]);
        needed.instruction_sets.extend(["avx1024".into(), "amx_future".into()]);
        let needed = Requirements::decode(&needed.encode()).unwrap();
        assert_eq!(needed.lacking(None), ["a processor with avx1024, amx_future"]);
    }

    #[test]
    fn a_processor_that_saves_its_registers_otherwise_does_not_match() {
        let here = Requirements::here(true, vec![], vec![]).unwrap();
        let needed = Requirements { register_layout: "XSAVE components 0x3 in 576 bytes".into(), ..here };
        assert!(needed.lacking(None)[0].starts_with("a processor whose registers are XSAVE components 0x3 in"));
    }
}
