//! A `[[runs]]` table's `matrix`, which crosses lists of values for its parameters.

use super::{Names, Source, SuiteError, Value};
use crate::plan::Series;

/// How many cells a matrix may bring its suite to.
pub(super) const CELLS_MAX: usize = 10_000;
/// The same, with each cell counted for each of its listed seeds. Every worker of a sweep holds them all.
pub(super) const SERIES_MAX: usize = 100_000;
/// How large the copies of a suite's parameters may be, which keeps a small file from taking gigabytes.
const COPIED_BYTES_MAX: usize = 64 << 20;

impl Source {
    /// Adds to `bytes` about how much a table's series will take, since each has its own copy of every parameter. Any
    /// other mistake in the table is left for its reader.
    pub(super) fn count_copies(&self, table: &Value<'_>, bytes: &mut usize) -> Result<(), SuiteError> {
        fn items<'v, 'a>(value: &'v Value<'a>) -> &'v [Value<'a>] {
            value.get_ref().as_array().map_or(std::slice::from_ref(value), |items| &items[..])
        }
        let entries =
            |key| table.get_ref().get(key).and_then(|it| it.get_ref().as_table()).into_iter().flatten();
        let mut each =
            entries("set").map(|(key, value)| key.span().len() + value.span().len()).sum::<usize>();
        let mut cells = 1;
        for (key, list) in entries("matrix") {
            let items = items(list);
            each +=
                key.span().len() + items.iter().map(|it| it.span().len()).sum::<usize>() / items.len().max(1);
            cells = CELLS_MAX.min(cells * items.len());
        }
        *bytes += each * cells * table.get_ref().get("seeds").map_or(1, |seeds| items(seeds).len());
        if *bytes > COPIED_BYTES_MAX {
            let label = "every cell and listed seed has a copy of each; use shorter values, or fewer cells";
            return Err(self.error(table.span(), "the suite's parameters come to over 64 MiB", label));
        }
        Ok(())
    }

    /// A copy of `base` for each combination of the matrix's values, of which there may be `room`. The parameter that is
    /// written last changes fastest.
    pub(super) fn cells(
        &self,
        matrix: &Value<'_>,
        base: Series,
        names: &mut Names,
        room: usize,
    ) -> Result<Vec<Series>, SuiteError> {
        let mut axes = Vec::from_iter(self.table(matrix, "matrix = { nodes = [10, 30] }")?);
        axes.sort_by_key(|(key, _)| key.span().start);
        let mut cells = vec![base];
        for (key, list) in axes {
            let name = key.get_ref().to_string();
            if names.parameters.insert(name.clone(), key.span()).is_some() {
                return Err(self.error(
                    key.span(),
                    &format!("`{name}` is in `set` too"),
                    "keep only one of them",
                ));
            }
            let items = list.get_ref().as_array().filter(|items| !items.is_empty()).ok_or_else(|| {
                self.error(list.span(), "expected a list of values", "write one like `[10, 30]`")
            })?;
            if cells.len() * items.len() > room {
                let label =
                    format!("a suite may have at most {CELLS_MAX}; use fewer values, or a range in `set`");
                return Err(self.error(list.span(), "the matrix has too many cells", &label));
            }
            let settings =
                items.iter().map(|item| self.setting(&name, item)).collect::<Result<Vec<_>, _>>()?;
            let crossed = cells.iter().flat_map(|cell| {
                settings.iter().map(|setting| {
                    let mut cell = cell.clone();
                    cell.settings.insert(name.clone(), setting.clone());
                    cell
                })
            });
            cells = crossed.collect();
        }
        Ok(cells)
    }
}

#[cfg(test)]
mod tests {
    use crate::Suite;

    fn table(seeds: &str, rest: &str) -> String {
        format!("[[runs]]\nscenario = \"a\"\nseeds = {seeds}\n{rest}\n")
    }

    #[test]
    fn a_table_is_a_table_however_many_series_it_has() {
        let text = table("3", "matrix = { n = [1, 2] }") + &table("[5, 9, 20]", "") + &table("2", "");
        let tables = Suite::parse("suite.toml", &text).unwrap().tables().0.clone();
        assert_eq!(Vec::from_iter(tables.into_iter().map(|table| table.runs)), [0..6, 6..9, 9..11]);
    }

    #[test]
    fn a_long_parameter_is_not_copied_without_limit() {
        let (values, set) = (Vec::from_iter(0..100), format!("set = {{ text = {:?} }}", "x".repeat(100_000)));
        let matrix = format!("{set}\nmatrix = {{ m = {values:?}, n = {values:?} }}");
        for text in [table("1", &matrix), table(&format!("{:?}", Vec::from_iter((0..2000).step_by(2))), &set)]
        {
            assert!(Suite::parse("suite.toml", &text).unwrap_err().to_string().contains("over 64 MiB"));
        }
        assert!(Suite::parse("suite.toml", &table("1000000", &set)).is_ok());
    }
}
