//! What is not simulated fails by name, and touches nothing real.

use std::io::ErrorKind;
use std::net::UdpSocket;

use seedbed_exec::Executable;
use seedbed_format::{Conclusion, Run};

use crate::fixture::{attempt, lines, runner};

#[test]
fn each_escape_is_named() {
    let mut runner = runner();
    for (case, message) in [
        ("crash", "touched invalid memory (address 0x8, in `crash`"),
        ("deep_stack 16", "touched invalid memory"),
        ("abort", "aborted the process"),
        ("quit 3", "exited the process (status 3, in `quit`"),
        ("child", "started a thread or a process"),
        ("unknown", "is not simulated (swapon"),
        ("shared_write", "(write of a file that has been mapped with MAP_SHARED"),
        ("shared_store", "(mprotect that makes a file's MAP_SHARED mapping writable"),
        ("shared_map", "is not simulated (mmap of one of an executable's own files with MAP_SHARED"),
    ] {
        let verdict = runner.run(&lines("c", case)).unwrap().verdict;
        assert_eq!(verdict.failures[0].check, "no-escape");
        assert!(verdict.failures[0].message.contains(message), "{:?}", verdict.failures);
    }
}

#[test]
fn what_would_silently_differ_from_linux_is_refused() {
    let mut runner = runner();
    let mut is_named = |case, name| {
        let failures = runner.run(&lines("c", case)).unwrap().verdict.failures;
        failures.first().is_some_and(|it| it.check == "no-escape" && it.message.contains(name))
    };
    let mut cases = vec![
        ("private_write", "beneath a private mapping that has been writable"),
        ("lower_limit 0", "RLIMIT_CPU"),
        ("lower_limit 3", "RLIMIT_STACK"),
        ("lower_limit 9", "RLIMIT_AS"),
        ("old_time", "before 1970"),
    ];
    cases.retain(|&(case, name)| !is_named(case, name));
    assert_eq!(cases, []);
}

#[test]
fn crashes_inside_one_function_of_a_library_have_the_ids_of_their_callers() {
    let mut runner = runner();
    let mut crash = |image, case| {
        runner.run(&lines(image, case)).unwrap().verdict.failures[0].covering_groups().first().copied()
    };
    let [load, save] = ["load_peers", "save_state"].map(|case| crash("c", case));
    assert!(load.is_some() && save.is_some() && load != save, "{load:?} {save:?}");
    assert_eq!(crash("c", "date,load_peers"), load);
    assert_eq!(crash("static-c", "load_peers"), None, "it is stripped");
}

#[test]
fn an_abort_or_an_exit_has_the_id_of_its_stack_and_its_last_words() {
    let mut runner = runner();
    let mut ids = |case, seed| {
        runner.run(&Run { seed, ..lines("c", case) }).unwrap().verdict.failures[0]
            .covering_groups()
            .first()
            .copied()
    };
    let mut seen = Vec::new();
    for case in ["abort", "insist peers", "insist state", "give_up peers", "give_up state"] {
        let own = ids(case, 1);
        assert!(own.is_some() && own == ids(case, 2) && !seen.contains(&own), "{case}: {own:?}");
        seen.push(own);
    }
    assert_eq!(ids("quit 1", 1), None, "it says nothing");
}

#[test]
fn last_words_differ_by_all_that_is_the_programs_own_text_and_by_no_value() {
    let mut runner = runner();
    let mut id = |case| {
        let verdict = runner.run(&lines("c", &format!("explain {case}"))).unwrap().verdict;
        verdict.failures[0].covering_groups()[0]
    };
    let distinct = [
        "0", "1", "2", "3", "4", "5", "6", "712", "713", "81", "owrong", "ocorrupt", "fping", "fpong", "sup",
        "sdown", "p21", "p22", "v12", "v13",
    ];
    let ids = distinct.map(&mut id);
    let shared = distinct.iter().zip(ids).filter(|(_, own)| ids.iter().filter(|it| *it == own).count() > 1);
    assert_eq!(Vec::from_iter(shared.map(|(case, _)| *case)), [""; 0]);
    assert_eq!([id("82"), id("8250")], [id("81"); 2]);
    assert_eq!([id("t2"), id("v7")], [id("t5"), id("v8")]);
}

#[test]
fn an_approximation_is_the_exact_result_and_not_the_machines() {
    let (_, printed) = attempt(&mut runner(), &lines("static-c", "approximations")).unwrap();
    assert_eq!(printed[1], "0x1.555556p-2 0x1.555556p-2 0x1.e1e1e2p-5");
}

#[test]
fn a_call_from_the_stubs_own_instruction_reaches_no_real_file_or_socket() {
    let (directory, socket) =
        (tempfile::tempdir_in("/tmp").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let file = directory.path().with_extension("file");
    let cases = format!("create {},send_to_port {}", file.display(), socket.local_addr().unwrap().port());

    let (ending, printed) = attempt(&mut runner(), &lines("c", &cases)).unwrap();

    assert_eq!(ending.conclusion, Conclusion::Passed);
    assert_eq!(printed.iter().filter(|line| line.ends_with("Success")).count(), 2, "{printed:?}");
    socket.set_nonblocking(true).unwrap();
    assert_eq!((file.exists(), socket.recv(&mut [0]).unwrap_err().kind()), (false, ErrorKind::WouldBlock));
}

#[test]
#[should_panic = "the build has no image `static`"]
fn a_missing_image_is_named() {
    Executable::new("static", "/bin/program");
}

#[test]
#[should_panic = "the image `c` has no file /bin/programme"]
fn a_missing_program_is_named() {
    Executable::new("c", "/bin/programme");
}
