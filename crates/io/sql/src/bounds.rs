//! Predicate pushdown: which values of a column can pass a query's filters.
//!
//! The answer may be too wide, since DataFusion applies the filters again, but never too narrow.

use std::{collections::BTreeSet, ops::RangeInclusive};

use datafusion::{
    arrow::datatypes::DataType,
    common::{Column, ScalarValue},
    logical_expr::{BinaryExpr, Expr, Operator},
};

use crate::dialect::unwrapped;

/// In order, and with gaps between them.
pub type Bounds = Vec<RangeInclusive<u64>>;

pub fn of(column: &str, filters: &[Expr]) -> Bounds {
    filters.iter().fold(all(), |bounds, filter| intersect(&bounds, &allowed(column, filter)))
}

/// The first and the last timestamp that can pass the filters on the columns `timestamp` and `time`,
/// which is the same moment in whole microseconds.
pub fn of_time(filters: &[Expr]) -> Option<RangeInclusive<u64>> {
    let nanoseconds = |micros: RangeInclusive<u64>| {
        let [first, last] = [micros.start(), micros.end()].map(|it| it.saturating_mul(1000));
        first..=last.saturating_add(999)
    };
    let times = unite(of("time", filters).into_iter().map(nanoseconds).collect());
    let both = intersect(&of("timestamp", filters), &times);
    Some(*both.first()?.start()..=*both.last()?.end())
}

/// The only values of a column of text that can pass the filters, if they list those.
pub fn texts<'a>(column: &str, filters: &'a [Expr]) -> Option<BTreeSet<&'a str>> {
    filters.iter().find_map(|filter| listed(column, filter)).map(BTreeSet::from_iter)
}

/// What every value of a column of text must start with, if a `LIKE` says that.
pub fn prefix<'a>(column: &str, filters: &'a [Expr]) -> Option<&'a str> {
    filters.iter().find_map(|filter| match filter {
        Expr::Like(like) if !like.negated && !like.case_insensitive && is(column, &like.expr) => {
            let special = ['%', '_', like.escape_char.unwrap_or('\\')];
            text(&like.pattern)?.split(special).next().filter(|start| !start.is_empty())
        }
        _ => None,
    })
}

fn listed<'a>(column: &str, filter: &'a Expr) -> Option<Vec<&'a str>> {
    match unwrapped(filter) {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            Operator::Eq if is(column, left) => Some(vec![text(right)?]),
            Operator::Eq if is(column, right) => Some(vec![text(left)?]),
            Operator::Or => Some([listed(column, left)?, listed(column, right)?].concat()),
            _ => None,
        },
        Expr::InList(list) if !list.negated && is(column, &list.expr) => {
            without_nulls(&list.list).map(text).collect()
        }
        _ => None,
    }
}

/// No row passes `IN` for the sake of a NULL.
fn without_nulls(list: &[Expr]) -> impl Iterator<Item = &Expr> {
    list.iter().filter(|item| !item.as_literal().is_some_and(ScalarValue::is_null))
}

fn is(column: &str, side: &Expr) -> bool {
    side.try_as_col().is_some_and(|it| it.name == column)
}

fn text(literal: &Expr) -> Option<&str> {
    literal.as_literal()?.try_as_str()?
}

fn all() -> Bounds {
    vec![0..=u64::MAX]
}

/// The column that this is, even if it has been widened to be compared with a `numeric`.
pub fn column(side: &Expr) -> Option<&Column> {
    match side {
        Expr::Cast(cast) if matches!(cast.field.data_type(), DataType::Decimal128(20.., _)) => {
            cast.expr.try_as_col()
        }
        _ => side.try_as_col(),
    }
}

fn allowed(column: &str, filter: &Expr) -> Bounds {
    let is_column = |side: &Expr| self::column(side).is_some_and(|it| it.name == column);
    let narrowed = match unwrapped(filter) {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            Operator::And => Some(intersect(&allowed(column, left), &allowed(column, right))),
            Operator::Or => Some(unite([allowed(column, left), allowed(column, right)].concat())),
            _ if is_column(left) => compare(*op, right),
            _ if is_column(right) => op.swap().and_then(|op| compare(op, left)),
            _ => None,
        },
        Expr::Between(it) if !it.negated && is_column(&it.expr) => {
            let ends = [(Operator::GtEq, &it.low), (Operator::LtEq, &it.high)];
            let [low, high] = ends.map(|(op, end)| compare(op, end).unwrap_or_else(all));
            Some(intersect(&low, &high))
        }
        Expr::InList(list) if !list.negated && is_column(&list.expr) => {
            let points = without_nulls(&list.list).map(|item| compare(Operator::Eq, item));
            points.collect::<Option<Vec<_>>>().map(|points| unite(points.concat()))
        }
        _ => None,
    };
    narrowed.unwrap_or_else(all)
}

fn compare(operator: Operator, with: &Expr) -> Option<Bounds> {
    let value = match with.as_literal()? {
        ScalarValue::Decimal128(value, _, scale) => {
            let one = 10i128.checked_pow(u32::try_from(*scale).ok()?)?;
            value.filter(|it| it % one == 0)? / one
        }
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => (*value)?.into(),
        _ => return None,
    };
    let (first, last) = match operator {
        Operator::Eq => (value, value),
        Operator::Lt => (0, value.saturating_sub(1)),
        Operator::LtEq => (0, value),
        Operator::Gt => (value.saturating_add(1), i128::MAX),
        Operator::GtEq => (value, i128::MAX),
        _ => return None,
    };
    let (first, last) = (first.max(0), last.min(u64::MAX.into()));
    Some(if first <= last { vec![first as u64..=last as u64] } else { Vec::new() })
}

fn intersect(these: &Bounds, those: &Bounds) -> Bounds {
    let overlaps = these.iter().flat_map(|this| {
        let from = those.partition_point(|that| that.end() < this.start());
        let near = those[from..].iter().take_while(|that| that.start() <= this.end());
        near.map(|that| *this.start().max(that.start())..=*this.end().min(that.end()))
    });
    overlaps.collect()
}

fn unite(mut bounds: Bounds) -> Bounds {
    bounds.sort_by_key(|range| *range.start());
    bounds.dedup_by(|next, kept| {
        let touches = *next.start() <= kept.end().saturating_add(1);
        if touches {
            *kept = *kept.start()..=*kept.end().max(next.end());
        }
        touches
    });
    bounds
}

#[cfg(test)]
mod tests {
    use datafusion::prelude::{col, lit};

    use super::*;

    fn id(value: i128) -> Expr {
        lit(ScalarValue::Decimal128(Some(value), 21, 0))
    }

    #[test]
    fn comparisons_lists_and_alternatives_narrow_a_scan() {
        let between = col("id").gt(id(4)).and(id(9).gt_eq(col("id")));
        let listed = col("id").in_list(vec![id(20), id(7), id(10), id(-1), id(20)], false);
        assert_eq!(of("id", &[between.clone().or(listed.clone())]), [5..=10, 20..=20]);
        assert_eq!(of("id", &[between, listed]), [7..=7]);
    }

    #[test]
    fn only_equality_lists_text_and_only_a_plain_like_has_a_prefix() {
        let name = || col("name");
        let some = [name().in_list(vec![lit("b"), lit("a")], false).or(lit("a").eq(name()))];
        assert_eq!(texts("name", &some), Some(["a", "b"].into()));
        assert_eq!(prefix("name", &[name().like(lit(r"a/b\_c%"))]), Some("a/b"));
        for filter in [
            name().eq(lit("a")).or(col("state").eq(lit("open"))),
            name().in_list(vec![lit("a")], true),
            name().not_like(lit("a%")),
            name().ilike(lit("a%")),
            name().like(lit("%a")),
        ] {
            let filters = [filter];
            assert_eq!((texts("name", &filters), prefix("name", &filters)), (None, None));
        }
    }

    #[test]
    fn a_span_of_time_has_every_nanosecond_of_its_last_microsecond() {
        let time = |micros| lit(ScalarValue::TimestampMicrosecond(Some(micros), None));
        let (from, before) = (col("time").gt_eq(time(5)), col("time").lt(time(8)));
        assert_eq!(of_time(&[]), Some(0..=u64::MAX));
        assert_eq!(of_time(&[from.clone(), before]), Some(5000..=7999));
        assert_eq!(of_time(&[from.clone(), col("timestamp").lt(lit(5500i64))]), Some(5000..=5499));
        assert_eq!(of_time(&[from, col("timestamp").lt(lit(5000i64))]), None);
    }

    #[test]
    fn values_beyond_the_ids_allow_none_or_all() {
        let last = i128::from(u64::MAX);
        assert_eq!(of("id", &[col("id").gt(id(last))]), []);
        assert_eq!(of("id", &[col("id").lt(id(0))]), []);
        assert_eq!(of("id", &[col("id").gt_eq(id(last))]), [u64::MAX..=u64::MAX]);
        assert_eq!(of("id", &[col("id").lt(id(last + 9)), col("id").gt(id(-9))]), all());
    }

    #[test]
    fn what_is_not_understood_narrows_nothing() {
        for filter in [
            col("id").eq(id(1)).or(col("balance").eq(id(2))),
            col("id").in_list(vec![id(1)], true),
            col("id").in_list(vec![id(1), col("balance")], false),
            col("id").not_eq(id(1)),
            col("id").lt(lit(ScalarValue::Decimal128(Some(15), 21, 1))),
        ] {
            assert_eq!(of("id", &[filter]), all());
        }
    }
}
