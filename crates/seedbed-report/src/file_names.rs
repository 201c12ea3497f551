//! The names of the files that a sweep leaves.

pub(crate) const HTML: &str = "report.html";

pub(crate) const RECORD: &str = "report.json";

pub(crate) const JUNIT: &str = "junit.xml";

pub(crate) const MARKDOWN: &str = "summary.md";
