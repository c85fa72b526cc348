//! Files and folders that no other user of this machine controls. Whoever could choose a key, a log or a pickle could
//! run code as this user.

use std::fs::{self, DirBuilder, File, Metadata, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{self, Path, PathBuf};

use rustix::fs::{Access, OFlags, access};

const ROOT: u32 = 0;
const WRITABLE_BY_ALL: u32 = 0o002;
const WRITABLE_BY_GROUP: u32 = 0o020;

/// Where this user's keys and clusters are: `$UPWELL_HOME`, or else `~/.upwell`.
pub fn home() -> PathBuf {
    let default = || std::env::home_dir().unwrap_or_default().join(".upwell");
    std::env::var_os("UPWELL_HOME").map_or_else(default, PathBuf::from)
}

/// Refuses a path that another user owns, or that leads through something which another has left where all may write,
/// or through another's link in a folder that a group shares. The path need not exist, and nothing is changed.
pub fn check(path: &Path) -> io::Result<()> {
    if let Ok(found) = fs::metadata(path) {
        check_owner(path, &found)?;
    }
    let path = path::absolute(path)?;
    let resolved = path.ancestors().find_map(|part| part.canonicalize().ok()).unwrap_or_default();
    for part in path.ancestors().chain(resolved.ancestors()) {
        let parent = part.parent().and_then(|parent| fs::metadata(parent).ok());
        if let (Some(parent), Ok(found)) = (parent, fs::symlink_metadata(part))
            && (parent.mode() & WRITABLE_BY_ALL != 0 || (found.is_symlink() && parent.mode() & WRITABLE_BY_GROUP != 0))
        {
            check_owner(part, &found)?;
        }
    }
    Ok(())
}

/// Makes the folder if need be, and closes it to others. One that is not this user's is left as it was.
pub fn open_folder(path: &Path) -> io::Result<File> {
    check(path)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let folder = checked(path, File::open(path)?)?;
    check_entries(path)?;
    folder.set_permissions(Permissions::from_mode(0o700))?;
    // It may have been open to all until now.
    check_entries(path)?;
    Ok(folder)
}

pub fn open_file(path: &Path) -> io::Result<File> {
    checked(path, File::open(path)?)
}

/// For this user's eyes only.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    check(path)?;
    // Another user's link may be there only between the checks.
    let is_own_link = fs::symlink_metadata(path).is_ok_and(|it| it.is_symlink() && check_owner(path, &it).is_ok());
    let flags = if is_own_link { 0 } else { OFlags::NOFOLLOW.bits().cast_signed() };
    let file =
        OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).custom_flags(flags).open(path)?;
    let mut file = checked(path, file)?;
    if file.metadata()?.is_file() {
        file.set_permissions(Permissions::from_mode(0o600))?;
        file.set_len(0)?;
    }
    file.write_all(bytes)
}

/// Where this user's files of some kind go, for [`open_folder`]: in `shared`, unless the name is taken there.
pub fn scratch(shared: &Path, kind: &str) -> PathBuf {
    let usual = shared.join(format!("upwell-{kind}-{}", user()));
    let is_usable = match fs::symlink_metadata(&usual) {
        Ok(found) => found.is_dir() && found.uid() == user(),
        Err(_) => !shared.exists() || access(shared, Access::WRITE_OK).is_ok(),
    };
    if is_usable && check(&usual).is_ok() { usual } else { home().join(kind) }
}

/// Goes by what was opened, since a name may have been taken meanwhile.
fn checked(path: &Path, file: File) -> io::Result<File> {
    check_owner(path, &file.metadata()?).and_then(|()| check(path)).map(|()| file)
}

fn check_entries(folder: &Path) -> io::Result<()> {
    let check = |entry: fs::DirEntry| entry.metadata().map_or(Ok(()), |found| check_owner(&entry.path(), &found));
    fs::read_dir(folder)?.flatten().try_for_each(check)
}

/// Root can do anything anyway, and owns the secrets and volumes that Kubernetes mounts.
fn check_owner(path: &Path, found: &Metadata) -> io::Result<()> {
    if [user(), ROOT].contains(&found.uid()) {
        return Ok(());
    }
    let (path, uid) = (path.display(), found.uid());
    let complaint = format!("{path} belongs to another user (uid {uid}); become that user, or use a place of your own");
    Err(io::Error::new(io::ErrorKind::PermissionDenied, complaint))
}

fn user() -> u32 {
    rustix::process::geteuid().as_raw()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{lchown, symlink};

    use super::*;

    const NOBODY: u32 = 65534;

    /// Only root can give files away, so for anybody else there is nothing to try.
    fn open_to_all() -> Option<tempfile::TempDir> {
        let shared = tempfile::tempdir().unwrap();
        fs::set_permissions(&shared, Permissions::from_mode(0o1777)).unwrap();
        (user() == ROOT).then_some(shared)
    }

    #[test]
    fn nothing_is_made_by_way_of_another_users_folder_or_link() {
        let Some(shared) = open_to_all() else { return };
        let [theirs, link, own] = ["theirs", "link", "own"].map(|name| shared.path().join(name));
        [&theirs, &own].into_iter().try_for_each(fs::create_dir).unwrap();
        symlink(&own, &link).unwrap();
        for planted in [&theirs, &link] {
            lchown(planted, Some(NOBODY), None).unwrap();
            assert!(open_folder(&planted.join("node")).is_err() && write(&planted.join("file"), b"").is_err());
            assert_eq!(fs::read_dir(planted).unwrap().count(), 0);
        }
    }

    #[test]
    fn nothing_is_written_through_a_link_that_comes_and_goes() {
        let Some(shared) = open_to_all() else { return };
        fs::set_permissions(&shared, Permissions::from_mode(0o775)).unwrap();
        let [thesis, link, output] = ["thesis", "link", "output"].map(|name| shared.path().join(name));
        fs::write(&thesis, "three years").unwrap();
        symlink(&thesis, &link).and_then(|()| lchown(&link, Some(NOBODY), None)).unwrap();
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| (0..10_000).for_each(|_| _ = write(&output, b"")));
            while !writer.is_finished() {
                fs::rename(&link, &output).and_then(|()| fs::rename(&output, &link)).unwrap();
            }
        });
        assert_eq!(fs::read_to_string(thesis).unwrap(), "three years");
    }

    #[test]
    fn a_folder_in_which_another_user_has_left_something_is_refused() {
        let Some(shared) = open_to_all() else { return };
        let planted = shared.path().join("id.draft");
        symlink("/etc/passwd", &planted).and_then(|()| lchown(&planted, Some(NOBODY), None)).unwrap();
        assert!(open_folder(shared.path()).is_err());
        assert_eq!(fs::metadata(&shared).unwrap().mode() & 0o777, 0o777);
    }
}
