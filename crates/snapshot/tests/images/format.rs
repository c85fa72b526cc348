use std::fs::{self, File};
use std::hint::black_box;
use std::os::fd::AsFd;
use std::os::fd::AsRawFd;

use upwell_snapshot::{Captured, Index, Options, Refused, Requirements};

use crate::support::*;

const MIB: usize = 1 << 20;

#[test]
fn a_delta_holds_only_what_is_new_even_if_the_rest_has_moved() {
    alone(|folder| {
        let (full, delta) = (folder.join("full"), folder.join("delta"));
        let [old, new] = [(); 2].map(|()| map(8 * MIB, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1));
        old.copy_from_slice(&nondeterminism(1, 8 * MIB));
        let first = capture(&full, &options(), |_| panic!("the wrong image")).unwrap();
        new.copy_from_slice(old);
        old[..MIB].copy_from_slice(&nondeterminism(2, MIB));
        let check = |_| {
            assert!(
                *black_box(&*new) == nondeterminism(1, 8 * MIB) && black_box(&*old)[..MIB] == nondeterminism(2, MIB)
            )
        };
        let second = capture(&delta, &Options { earlier: vec![&first.index], ..options() }, check).unwrap();

        let [first, second] = [first, second].map(|written| Index::read(&written.index).unwrap());
        assert_eq!((first.needs(), second.needs()), (&[][..], &[first.id()][..]));
        assert_eq!(second.image_bytes() as u64, fs::metadata(&delta).unwrap().len());
        assert!(first.image_bytes() > 8 * MIB && second.image_bytes() < 3 * MIB);
        assert_resumes(&[&delta, &full]);
        assert_eq!(trial(&[&fs::read(delta).unwrap()]), Err(Refused::MissingBase(first.id().to_string())));
    });
}

#[test]
fn an_image_has_only_the_words_that_differ_from_its_reference_and_a_later_one_leans_on_both() {
    alone(|folder| {
        let [reference, base, later] = ["reference", "base", "later"].map(|name| folder.join(name));
        let memory = map(8 * MIB, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1);
        memory.copy_from_slice(&nondeterminism(1, 8 * MIB));
        let first = capture(&reference, &options(), drop).unwrap();
        let change = |memory: &mut [u8]| memory.iter_mut().step_by(1000).for_each(|byte| *byte = !*byte);
        change(memory);

        let out = fs::File::create(&base).unwrap();
        // SAFETY: nothing is left out.
        let captured =
            unsafe { upwell_snapshot::capture(out.as_fd(), &Options { awaits_reference: true, ..options() }) };
        let Ok(Captured::Writing(mut writer)) = captured else { panic!("{captured:?}") };
        writer.give_reference(&fs::read(&reference).unwrap());
        let second = writer.wait().unwrap();
        drop(out);
        let check = |_| assert!((change(memory), *memory == nondeterminism(1, 8 * MIB)).1);
        capture(&later, &Options { earlier: vec![&second.index, &first.index], ..options() }, check).unwrap();

        assert!(fs::metadata(&base).unwrap().len() < MIB as u64 / 2);
        assert_resumes(&[&later, &base, &reference]);
        let missing = Refused::MissingBase(Index::read(&first.index).unwrap().id().to_string());
        assert_eq!(trial(&[&fs::read(base).unwrap()]), Err(missing));
    });
}

#[test]
fn a_reference_in_memory_that_the_writer_shares_is_read_where_it_lies() {
    alone(|folder| {
        let [reference, base, store] = ["reference", "base", "store"].map(|name| folder.join(name));
        let memory = map(8 * MIB, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1);
        memory.copy_from_slice(&nondeterminism(1, 8 * MIB));
        capture(&reference, &options(), drop).unwrap();
        memory.iter_mut().step_by(1000).for_each(|byte| *byte = !*byte);
        let file = File::options().read(true).write(true).create_new(true).open(&store).unwrap();
        file.set_len(fs::metadata(&reference).unwrap().len()).unwrap();
        let shared = map(file.metadata().unwrap().len() as usize, libc::MAP_SHARED, file.as_raw_fd());
        drop(file);

        let (out, leave_mappings) = (File::create(&base).unwrap(), vec![store.to_str().unwrap().into()]);
        let options = Options { awaits_reference: true, leave_mappings, ..options() };
        // SAFETY: no restored process runs.
        let captured = unsafe { upwell_snapshot::capture(out.as_fd(), &options) };
        let Ok(Captured::Writing(mut writer)) = captured else { panic!("{captured:?}") };
        shared.copy_from_slice(&fs::read(&reference).unwrap());
        // A copy could not be sent from there.
        // SAFETY: this process reads it no more.
        assert_eq!(unsafe { libc::mprotect(shared.as_mut_ptr().cast(), shared.len(), libc::PROT_NONE) }, 0);
        writer.give_reference(shared);
        writer.wait().unwrap();

        assert!(fs::metadata(&base).unwrap().len() < MIB as u64 / 2);
        trial(&[&fs::read(base).unwrap(), &fs::read(reference).unwrap()]).unwrap();
    });
}

#[test]
fn an_image_that_is_changed_anywhere_or_cut_short_is_refused() {
    alone(|folder| {
        let path = image(folder, || {});
        let whole = fs::read(&path).unwrap();
        trial(&[&whole]).unwrap();
        for place in (0..whole.len()).step_by(whole.len() / 40).chain(whole.len() - 64..whole.len()) {
            let mut changed = whole.clone();
            changed[place] ^= 4;
            for damaged in [&changed, &whole[..place], &whole[place + 1..]] {
                assert!(matches!(trial(&[damaged]), Err(Refused::Damaged(_))), "at {place} of {}", whole.len());
            }
        }
    });
}

#[test]
fn a_refusal_leaves_the_process_able_to_restore_another() {
    alone(|folder| {
        let (good, bad) = (image(folder, || {}), folder.join("bad"));
        fs::write(&bad, &fs::read(&good).unwrap()[1..]).unwrap();
        assert_ends_resumed(|| {
            assert!(matches!(become_image(&[&bad], &[], &[]), Refused::Damaged(_)));
            become_image(&[&good], &[], &[])
        });
    });
}

#[test]
fn a_machine_is_told_which_libraries_it_lacks_and_a_copy_will_do() {
    alone(|folder| {
        let (library, path) = (folder.join("library"), folder.join("image"));
        let build = |seed| [&b"\x7fELF"[..], &nondeterminism(seed, 4096)[4..]].concat();
        fs::write(&library, build(1)).unwrap();
        map(4096, libc::MAP_PRIVATE, File::open(&library).unwrap().as_raw_fd());
        let written = capture(&path, &options(), drop).unwrap();
        let needed = Requirements::decode(&Index::read(&written.index).unwrap().requirements().encode()).unwrap();
        assert_eq!(needed.lacking(None), [""; 0]);

        fs::write(&library, build(2)).unwrap();
        let differs = format!("the file {} as it was (4096 bytes): the one here differs", library.display());
        assert_eq!(trial(&[&fs::read(&path).unwrap()]), Err(Refused::Lacking(vec![differs])));
        fs::remove_file(&library).unwrap();
        assert!(needed.lacking(None)[0].starts_with(&format!("the file {}: No such file", library.display())));
        fs::write(&library, build(1)).unwrap();
        assert_resumes(&[&path]);
    });
}

#[test]
fn a_mapped_table_that_has_been_replaced_comes_back_as_it_was() {
    alone(|folder| {
        let path = folder.join("table");
        fs::write(&path, nondeterminism(1, 8192)).unwrap();
        let table = &*map(8192, libc::MAP_PRIVATE, File::open(&path).unwrap().as_raw_fd());
        let image = image(folder, || assert!(*black_box(table) == nondeterminism(1, 8192)));
        fs::write(folder.join("next"), nondeterminism(2, 8192)).unwrap();
        fs::rename(folder.join("next"), &path).unwrap();
        assert_resumes(&[&image]);
    });
}

#[test]
fn a_trial_runs_none_of_the_images_code_and_makes_no_file() {
    alone(|folder| {
        let (sign, log) = (folder.join("sign"), folder.join("log"));
        let _log = File::create(&log).unwrap();
        let image = image(folder, || fs::write(&sign, "").unwrap());
        fs::remove_file(&log).unwrap();
        trial(&[&fs::read(&image).unwrap()]).unwrap();
        assert!(!sign.exists() && !log.exists());
        assert_resumes(&[&image]);
        assert!(sign.exists() && log.exists());
    });
}
