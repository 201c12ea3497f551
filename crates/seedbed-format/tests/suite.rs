//! Suites as people write them, and as they get them wrong.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use seedbed_format::protocol::ScenarioListing;
use seedbed_format::{Parameter, Plan, Suite};

const CLEAN: &str = r#"package = "larkspur"

[[runs]]
scenario = "network"
seeds = "0..40000"
strategy = "pct"
set = { nodes = "50..91", duration = "60s", defect = "a,b" }

[[runs]]
scenario = "storm"
seeds = "7..9"
set = { nodes = "5000" }
"#;

fn plan(text: &str) -> Plan {
    Suite::parse("night.toml", text).unwrap_or_else(|error| panic!("{error}")).plan().clone()
}

/// The error for the clean suite with one change.
fn mistake(right: &str, wrong: &str) -> String {
    let listing = |name: &str| ScenarioListing {
        strategies: Vec::new(),
        wall_limit: None,
        name: name.into(),
        parameters: ["nodes", "duration", "defect"].map(|name| Parameter::new(name, "")).into(),
        origin: Default::default(),
    };
    Suite::parse("night.toml", &CLEAN.replacen(right, wrong, 1))
        .and_then(|suite| suite.check(&["network", "storm"].map(listing)))
        .expect_err(wrong)
        .to_string()
}

#[test]
fn a_suite_lists_its_runs_in_order() {
    let plan = plan(CLEAN);
    assert_eq!(plan.len(), 40_002);
    let (first, last) = (plan.run(0).unwrap(), plan.run(40_001).unwrap());
    assert_eq!((&*first.scenario, first.seed, first.strategy.name()), ("network", 0, "pct"));
    assert!((50..91).contains(&first.parameters["nodes"].parse::<u32>().unwrap()));
    assert_eq!(first.parameters["duration"], "60s");
    assert_eq!((&*last.scenario, last.seed, last.strategy.name()), ("storm", 8, "guided"));
}

#[test]
fn ordinary_differences_change_nothing() {
    let variants = [
        CLEAN.replace('\n', "\r\n"),
        format!("\u{feff}{CLEAN}"),
        CLEAN.replace(" = ", "\t=   "),
        CLEAN.replace("40000", "40_000"),
        CLEAN.replace("\"0..40000\"", "40_000"),
        CLEAN.replace("0..40000", "0 ..= 39999"),
        CLEAN.replace("\"5000\"", "5_000"),
        CLEAN.replace("\"7..9\"", "[\"7..9\"]"),
        CLEAN.replace("\"a,b\"", "[\"a\", \"b\"]"),
        CLEAN.replace("set = { nodes = \"5000\" }", "[runs.set]\nnodes = 5000"),
    ];
    for variant in variants {
        assert_ne!(variant, CLEAN);
        assert_eq!(plan(&variant), plan(CLEAN), "{variant}");
    }
}

#[test]
fn a_list_of_seeds_runs_just_those() {
    let seeds = |list: &str| -> Vec<u64> {
        plan(&format!("[[runs]]\nscenario = 'storm'\nseeds = {list}")).runs().map(|run| run.seed).collect()
    };
    assert_eq!(seeds("[17]"), [17]);
    assert_eq!(seeds("['17']"), [17]);
    assert_eq!(seeds("[42, 0, '5..7']"), [42, 0, 5, 6]);
}

#[test]
fn text_arrives_as_written_and_is_a_number_only_when_read_as_one() {
    let value =
        |text: &str| plan(&CLEAN.replace("5000", text)).run(40_000).unwrap().parameters["nodes"].clone();
    for text in ["1_0_2", "0xde_ad", "007", " ", "5_000 "] {
        assert_eq!(Parameter::parse(&value(text)), Ok(text.to_owned()));
    }
    for text in ["5_000", " 5000 ", "0x13_88"] {
        assert_eq!(Parameter::parse(&value(text)), Ok(5000u32));
    }
    assert_eq!(Parameter::parse(&value(" true")), Ok(true));
    assert!(Parameter::parse::<u8>(&value("5_000")).is_err());
}

#[test]
fn a_misspelt_scenario_is_shown_on_its_line() {
    let expected = r#"the build has no scenario `strom`
  --> night.toml:10:12
   |
10 | scenario = "strom"
   |            ^^^^^^^ did you mean `storm`?"#;
    assert_eq!(mistake("storm", "strom"), expected);
}

#[test]
fn each_mistake_names_its_line_and_its_cure() {
    let cases = [
        ("package", "pakage", 1, "did you mean `package`?"),
        ("seeds", "seed", 5, "did you mean `seeds`?"),
        ("strategy = ", "strategy =\u{a0}", 6, "no-break space"),
        ("pct", "ptc", 6, "did you mean `pct`?"),
        ("duration", "duraton", 7, "did you mean `duration`?"),
        ("50..91", "91..50", 7, "is empty"),
        ("7..9", "7-9", 11, "like `0..2000`"),
        ("seeds = \"7..9\"", "", 9, "`seeds` is missing"),
        ("\"7..9\"", "7..9", 11, "not valid TOML"),
        ("\"7..9\"", "[]", 11, "the list is empty"),
        ("\"7..9\"", "[7, -9]", 11, "is not a seed"),
        ("\"storm\"", "[\"storm\"]", 10, "expected one name"),
        ("\"a,b\"", "[\"a,b\", \"c\"]", 7, "cannot contain a comma"),
        ("\"a,b\"", "[[1, 2], [3]]", 7, "expected text or a number"),
        ("\"50..91\"", "[\"50..91\"]", 7, "remove the brackets"),
        ("{ nodes = \"5000\" }", "\"nodes=5000\"", 12, "set = { nodes = 50 }"),
    ];
    for (right, wrong, line, cure) in cases {
        let error = mistake(right, wrong);
        assert!(error.contains(&format!("night.toml:{line}:")) && error.contains(cure), "{error}");
    }
}

#[test]
fn too_many_runs_and_too_large_a_file_are_refused() {
    assert!(mistake("40000", "99999999999").contains("at most 10000000 runs"));
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().set_len(2 << 20).unwrap();
    assert!(Suite::read(file.path()).unwrap_err().to_string().contains("larger than 1 MiB"));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn any_edit_gives_a_usable_plan_or_an_error_that_names_the_file(
        at in 0..CLEAN.len(),
        removed in 0..12usize,
        inserted in "[\\[\\]{}=\"'#.,_\r\n\t0-9a-fé\u{feff}]{0,6}",
    ) {
        let mut text = CLEAN.to_owned();
        text.replace_range(at..CLEAN.len().min(at + removed), &inserted);
        match Suite::parse("night.toml", &text) {
            Ok(suite) => prop_assert!(suite.plan().run(suite.plan().len() - 1).is_some()),
            Err(error) => prop_assert!(error.to_string().contains("night.toml"), "{}", error),
        }
    }
}

#[test]
fn a_matrix_crosses_its_lists_and_the_last_changes_fastest() {
    let suite = "[[runs]]\nscenario = 'a'\nseeds = [7, 9]\nset = { z = 0 }\nmatrix = { y = [1, 2], x = ['a', ['b', 'c']] }";
    let runs = plan(suite)
        .runs()
        .map(|run| format!("{} {:?}", run.seed, run.parameters.values()))
        .collect::<Vec<_>>();
    let cells = [["a", "1", "0"], ["b,c", "1", "0"], ["a", "2", "0"], ["b,c", "2", "0"]];
    assert_eq!(runs, cells.map(|cell| [7, 9].map(|seed| format!("{seed} {cell:?}"))).concat());
}

#[test]
fn a_mistake_in_a_matrix_is_named() {
    let hundreds = format!("{:?}", Vec::from_iter(0..200));
    for (matrix, complaint) in [
        ("matrix = { nodes = [] }".into(), "expected a list"),
        ("matrix = { nodes = 3 }".into(), "expected a list"),
        ("matrix = { node = [3] }".into(), "has no parameter `node`"),
        ("matrix = { nodes = [3] }\nset = { nodes = 4 }".into(), "is in `set` too"),
        (format!("matrix = {{ nodes = {hundreds}, duration = {hundreds} }}"), "too many cells"),
    ] {
        let error = mistake("set = { nodes = \"5000\" }", &matrix);
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn a_tables_limits_must_be_a_time_and_a_number_of_mebibytes() {
    for line in ["wall_limit = '0s'", "wall_limit = 'soon'", "memory_limit = '8GB'", "memory_limit = 0"] {
        let key = line.split(' ').next().unwrap();
        assert!(mistake("strategy = \"pct\"", line).contains(&format!("bad `{key}`")), "{line}");
    }
}

#[test]
fn listed_seeds_do_not_count_as_a_matrixs_cells() {
    let seeds = |count| {
        format!("[[runs]]\nscenario = 'a'\nseeds = {:?}\n", Vec::from_iter((0..count).map(|seed| 3 * seed)))
    };
    let matrix = |count| format!("matrix.nodes = {:?}\n", Vec::from_iter(0..count));
    assert_eq!(plan(&(seeds(101) + &matrix(100))).series().count(), 10_100);
    assert_eq!(plan(&(seeds(10_000) + &seeds(1) + &matrix(2))).series().count(), 10_002);
    let error = Suite::parse("night.toml", &(seeds(2000) + &matrix(100))).err().unwrap();
    assert!(error.to_string().contains("listed seeds"), "{error}");
}
