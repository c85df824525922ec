//! Gives a plan PostgreSQL's types, and lets through only what is on the allow-lists.

use std::{collections::BTreeSet, mem, sync::Arc};

use datafusion::{
    arrow::datatypes::DataType,
    common::{
        Column, DFSchema, Result,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{
        Between, Distinct, Expr, ExprSchemable, Join, JoinConstraint, LogicalPlan, Operator,
        Projection, Union, WindowFrameBound, WindowFrameUnits, expr::Sort,
        expr_rewriter::NamePreserver, lit, utils::merge_schema, when,
    },
};

use super::{
    function::{self, Argument, OVERLOADS, PREFIX},
    per_row, sum, unsupported,
    value::{self, ELAPSED, Type},
};

/// DataFusion's own functions that are allowed.
pub const FUNCTIONS: &[&str] = &[
    "bool_and",
    "bool_or",
    "concat",
    "count",
    "cume_dist",
    "current_database",
    "current_schema",
    "dense_rank",
    "first_value",
    "greatest",
    "grouping",
    "lag",
    "last_value",
    "lead",
    "least",
    "max",
    "min",
    "now",
    "nth_value",
    "ntile",
    "nullif",
    "percent_rank",
    "rank",
    "row_number",
    "session_user",
    "string_agg",
    "sum",
    "version",
];

/// DataFusion's operators and kinds of expression that are allowed.
const EXPRESSIONS: &[&str] = &[
    "=",
    "!=",
    "<",
    "<=",
    ">",
    ">=",
    "AND",
    "OR",
    "IS DISTINCT FROM",
    "IS NOT DISTINCT FROM",
    "Alias",
    "Between",
    "Case",
    "Cast",
    "Column",
    "Exists",
    "GroupingSet",
    "InList",
    "InSubquery",
    "IsFalse",
    "IsNotFalse",
    "IsNotNull",
    "IsNotTrue",
    "IsNull",
    "IsTrue",
    "Like",
    "Literal",
    "Not",
    "Outer",
    "ScalarSubquery",
];

/// Returns the plan, and the overloads, functions and expressions that it uses.
pub fn bind(plan: LogicalPlan) -> Result<(LogicalPlan, BTreeSet<String>)> {
    let mut used = BTreeSet::new();
    Ok((bind_step(plan, &mut used)?.data, used))
}

/// Inputs come first, since their types are those of the outer columns in the step's subqueries.
fn bind_step(step: LogicalPlan, used: &mut BTreeSet<String>) -> Result<Transformed<LogicalPlan>> {
    let step = step.map_children(|input| bind_step(input, used))?.data;
    let schema = merge_schema(&step.inputs());
    let step = step.map_subqueries(|it| bind_step(retype_outer_columns(it, &schema)?, used))?.data;
    let mut binder = Binder { schema, used };
    let names = NamePreserver::new(&step);
    let step = step.map_expressions(|expression| {
        let name = names.save(&expression);
        let bound = expression.transform_up(|it| binder.expression(it).map(Transformed::yes))?;
        Ok(bound.update_data(|it| name.restore(it)))
    })?;
    binder.step(step.data.recompute_schema()?).map(Transformed::yes)
}

/// A subquery has its outer columns' types as they were before binding, perhaps with fewer digits.
fn retype_outer_columns(subquery: LogicalPlan, outer: &DFSchema) -> Result<LogicalPlan> {
    let retype = |mut part: Expr| {
        if let Expr::OuterReferenceColumn(field, column) = &mut part
            && let Some(index) = outer.maybe_index_of_column(column)
        {
            *field = outer.fields()[index].clone();
        }
        Ok(Transformed::yes(part))
    };
    let retyped = subquery
        .transform_up_with_subqueries(|step| step.map_expressions(|it| it.transform_up(retype)));
    Ok(retyped?.data)
}

struct Binder<'a> {
    schema: DFSchema,
    used: &'a mut BTreeSet<String>,
}

pub fn argument(expression: &Expr, schema: &DFSchema) -> Result<Argument> {
    Ok(Argument { stored: expression.get_type(schema)?, literal: expression.as_literal().cloned() })
}

/// The type in which several values are compared or mixed. `None` if they have no type at all.
pub fn common_type(arguments: &[Argument]) -> Result<Option<DataType>> {
    let mut types = Vec::new();
    for argument in arguments {
        types.extend(argument.known_type()?);
    }
    let Some(&widest) = types.iter().max() else { return Ok(None) };
    if let Some(other) = types.iter().find(|it| !it.widens_to(widest)) {
        return Err(unsupported(format!("mixing {} and {}", other.name(), widest.name())));
    }
    let mut stored = arguments.iter().map(|it| &it.stored).filter(|it| !it.is_null());
    Ok(Some(match widest {
        Type::Numeric => value::numeric(arguments.iter().map(Argument::scale).max().unwrap_or(0)),
        Type::Interval if stored.all(|it| *it == ELAPSED) => ELAPSED,
        _ => widest.stored(),
    }))
}

/// JSON is kept as text, but PostgreSQL does not compare it as text.
fn check_not_json(stored: &DataType) -> Result<()> {
    if Type::of(stored).is_some_and(Type::is_json) {
        return Err(unsupported("comparing, sorting or grouping JSON (use ->> or @>)"));
    }
    Ok(())
}

/// Arrow orders intervals by months, then days, then time, so that 36 hours are less than a day.
fn check_key(stored: &DataType) -> Result<()> {
    check_not_json(stored)?;
    if *stored == Type::Interval.stored() {
        return Err(unsupported(
            "sorting, grouping or matching by an interval other than time - time",
        ));
    }
    Ok(())
}

/// In the rows that leave out a key of a grouping set, DataFusion makes NULL of everything that
/// looks like the key: of any equal constant, and of the test that `coalesce` is rewritten to.
fn check_optional_key(key: &Expr, keys: &[&Expr]) -> Result<()> {
    let is_key = |column: &Column| keys.iter().any(|it| it.try_as_col() == Some(column));
    let what = match key.clone().unalias_nested().data {
        Expr::IsNotNull(_) => "IS NOT NULL",
        key if !key.any_column_refs() => "a constant",
        // PostgreSQL finds such a key within `BETWEEN`, `IN` and `IS NOT DISTINCT FROM`.
        key @ Expr::BinaryExpr(_) if key.column_refs().into_iter().all(is_key) => {
            "a condition on other keys"
        }
        _ => return Ok(()),
    };
    Err(unsupported(format!("{what} in ROLLUP, CUBE or GROUPING SETS")))
}

/// For two values that DataFusion compares, where no conversion can be put in.
fn check_comparable(left: &DataType, right: &DataType) -> Result<()> {
    check_key(left).and(check_key(right))?;
    match Type::of(left).zip(Type::of(right)) {
        Some((left, right)) if left != right && !left.max(right).is_exact_number() => {
            Err(unsupported(format!("matching {} with {}", left.name(), right.name())))
        }
        _ => Ok(()),
    }
}

/// Of two kinds of time, `nullif` keeps the first, and does not return their common type.
fn check_nullif(arguments: &[Argument]) -> Result<()> {
    if let [value, other] = arguments
        && let Some(kept @ (Type::Date | Type::Timestamp)) = value.known_type()?
        && let Some(wider) = other.known_type()?.filter(|it| *it > kept)
    {
        return Err(unsupported(format!("nullif of {} and {}", kept.name(), wider.name())));
    }
    Ok(())
}

/// `a IN (1, 2)`, or `a = 1 OR a = 2`, which DataFusion makes into that.
fn is_list_test(expression: &Expr) -> bool {
    let is_equality = |side: &Expr| matches!(side, Expr::BinaryExpr(it) if it.op == Operator::Eq);
    match expression {
        Expr::BinaryExpr(it) => {
            it.op == Operator::Or && is_equality(&it.left) && is_equality(&it.right)
        }
        other => matches!(other, Expr::InList(_)),
    }
}

fn nested_betweens(expression: &Expr) -> Result<usize> {
    let mut deepest = 0;
    expression.apply_children(|part| {
        deepest = deepest.max(nested_betweens(part)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(deepest + usize::from(matches!(expression, Expr::Between(_))))
}

/// DataFusion's `IN (SELECT ...)` is false where it should be NULL. That does no harm in a
/// condition that only keeps the rows for which it is true. `NOT IN` is right only if every row
/// must pass it, and the subquery is not correlated.
fn check_in_subqueries(expression: &Expr, is_condition: bool, is_required: bool) -> Result<()> {
    match expression {
        Expr::BinaryExpr(it) if matches!(it.op, Operator::And | Operator::Or) => {
            let is_required = is_required && it.op == Operator::And;
            check_in_subqueries(&it.left, is_condition, is_required)?;
            check_in_subqueries(&it.right, is_condition, is_required)
        }
        Expr::InSubquery(it) if is_condition => {
            if it.negated && !(is_required && it.subquery.outer_ref_columns.is_empty()) {
                return Err(unsupported(
                    "NOT IN (SELECT ...) that is correlated or under OR (use NOT EXISTS)",
                ));
            }
            check_in_subqueries(&it.expr, false, false)
        }
        _ if expression.exists(|it| Ok(matches!(it, Expr::InSubquery(_))))? => {
            Err(unsupported("IN (SELECT ...) other than as a condition of WHERE (use EXISTS)"))
        }
        _ => Ok(()),
    }
}

impl Binder<'_> {
    fn step(&mut self, step: LogicalPlan) -> Result<LogicalPlan> {
        let is_filter = matches!(step, LogicalPlan::Filter(_));
        step.expressions().iter().try_for_each(|it| check_in_subqueries(it, is_filter, true))?;
        match &step {
            LogicalPlan::Union(union) => return unite(union),
            LogicalPlan::Sort(sort) => self.check_order(&sort.expr)?,
            LogicalPlan::Aggregate(groups) => {
                let mut keys = groups.schema.fields().iter().take(groups.group_expr_len()?);
                keys.try_for_each(|it| check_key(it.data_type()))?;
                if let [Expr::GroupingSet(sets)] = &groups.group_expr[..] {
                    let keys = sets.distinct_expr();
                    keys.iter().try_for_each(|key| check_optional_key(key, &keys))?;
                }
            }
            LogicalPlan::Distinct(Distinct::All(input)) => {
                input.schema().fields().iter().try_for_each(|it| check_key(it.data_type()))?;
            }
            LogicalPlan::Distinct(Distinct::On(distinct)) => {
                self.check_keys(&distinct.on_expr)?;
                self.check_order(distinct.sort_expr.iter().flatten())?;
            }
            LogicalPlan::Join(join) => return match_columns(join.clone()),
            LogicalPlan::Projection(_)
            | LogicalPlan::Filter(_)
            | LogicalPlan::Window(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::TableScan(_)
            | LogicalPlan::Values(_)
            | LogicalPlan::EmptyRelation(_)
            | LogicalPlan::Subquery(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Explain(_)
            | LogicalPlan::Analyze(_) => {}
            other => return Err(unsupported(other.display())),
        }
        Ok(step)
    }

    fn allow(&mut self, list: &[&str], name: &str) -> Result<()> {
        if !list.contains(&name) {
            return Err(unsupported(name));
        }
        self.used.insert(name.into());
        Ok(())
    }

    fn expression(&mut self, mut expression: Expr) -> Result<Expr> {
        match &expression {
            Expr::ScalarFunction(call) if let Some(name) = call.name().strip_prefix(PREFIX) => {
                return self.call(name, call.args.clone());
            }
            Expr::ScalarFunction(call) => self.allow(FUNCTIONS, call.name())?,
            Expr::AggregateFunction(call) => self.allow(FUNCTIONS, call.func.name())?,
            Expr::WindowFunction(call) => self.allow(FUNCTIONS, call.fun.name())?,
            Expr::BinaryExpr(binary) => self.allow(EXPRESSIONS, &binary.op.to_string())?,
            // Only a statement that is being described still has these.
            Expr::Placeholder(_) => {}
            other => self.allow(EXPRESSIONS, other.variant_name())?,
        }
        match &mut expression {
            Expr::BinaryExpr(it) if !matches!(it.op, Operator::And | Operator::Or) => {
                self.compare(vec![&mut it.left, &mut it.right])?;
            }
            Expr::Between(it) => {
                // Its subject is computed twice, so each level doubles the work.
                if nested_betweens(&it.expr)? >= 8 {
                    return Err(unsupported("BETWEEN nested more than 8 deep"));
                }
                if self.pairs_differ(&it.expr, [&*it.low, &*it.high])? {
                    return self.split_between(it.clone());
                }
                self.compare(vec![&mut it.expr, &mut it.low, &mut it.high])?;
            }
            Expr::InList(it) => {
                // PostgreSQL finds one type for the constants alone.
                let varies = |it: &Expr| it.any_column_refs() || it.contains_scalar_subquery();
                if it.list.iter().any(varies) && self.pairs_differ(&it.expr, &it.list)? {
                    return Err(unsupported("IN with columns and mixed types (use OR)"));
                }
                self.compare(it.list.iter_mut().chain([&mut *it.expr]).collect())?;
                it.list.iter_mut().try_for_each(per_row::protect)?;
            }
            Expr::InSubquery(it) => {
                let listed = it.subquery.subquery.schema().field(0).data_type();
                check_comparable(&it.expr.get_type(&self.schema)?, listed)?;
            }
            // It is NULL if it finds no row, which DataFusion's type for it does not allow.
            Expr::ScalarSubquery(_) => return when(lit(true), expression).end(),
            Expr::Like(it) => self.check_text(&[(*it.expr).clone(), (*it.pattern).clone()])?,
            Expr::Case(it) => {
                let (tests, results): (Vec<_>, Vec<_>) = it
                    .when_then_expr
                    .iter_mut()
                    .map(|(test, result)| (&mut **test, &mut **result))
                    .unzip();
                if let Some(subject) = it.expr.as_deref_mut() {
                    if self.pairs_differ(subject, tests.iter().map(|it| &**it))? {
                        return Err(unsupported("CASE x WHEN with mixed types (use WHEN x = ...)"));
                    }
                    self.compare(tests.into_iter().chain([subject]).collect())?;
                }
                self.mix(results.into_iter().chain(it.else_expr.as_deref_mut()).collect())?;
            }
            Expr::Cast(it) => {
                return self.planners_cast(mem::take(&mut it.expr), it.field.data_type());
            }
            Expr::ScalarFunction(it) if it.name() != "concat" => {
                if it.name() == "nullif" {
                    check_nullif(&self.arguments(&it.args)?)?;
                }
                self.mix(it.args.iter_mut().collect())?;
                self.check_keys(&it.args)?;
            }
            Expr::AggregateFunction(it) => {
                if self.is_sum_of_doubles(it.func.name(), &it.params.args)? {
                    // PostgreSQL would sort them, and the rounding errors depend on the order.
                    if !it.params.order_by.is_empty() {
                        return Err(unsupported("summing doubles with ORDER BY"));
                    }
                    it.func = sum::of_doubles(it.params.distinct);
                }
                self.check_order(&it.params.order_by)?;
                self.check_aggregate(it.func.name(), &it.params.args, it.params.distinct)?;
            }
            Expr::WindowFunction(it) => {
                self.check_order(&it.params.order_by)?;
                self.check_keys(&it.params.partition_by)?;
                self.check_aggregate(it.fun.name(), &it.params.args, it.params.distinct)?;
                let frame = &it.params.window_frame;
                let is_offset = |it: &WindowFrameBound| {
                    !it.is_unbounded() && *it != WindowFrameBound::CurrentRow
                };
                if frame.units == WindowFrameUnits::Range
                    && (is_offset(&frame.start_bound) || is_offset(&frame.end_bound))
                {
                    return Err(unsupported("RANGE with an offset"));
                }
                if self.is_sum_of_doubles(it.fun.name(), &it.params.args)? {
                    // To subtract the values that leave the frame would keep their rounding errors.
                    if !frame.start_bound.is_unbounded() {
                        return Err(unsupported(
                            "a moving sum or average of doubles (use numeric)",
                        ));
                    }
                    it.fun = sum::of_doubles(it.params.distinct).into();
                }
                if it.params.args.iter().skip(1).any(Expr::any_column_refs) {
                    return Err(unsupported(format!(
                        "{} with a column as a later argument",
                        it.fun.name()
                    )));
                }
                if let [value, _, default] = &mut it.params.args[..] {
                    self.mix(vec![value, default])?;
                }
            }
            _ => {}
        }
        if is_list_test(&expression) && self.may_involve_null(&expression)? {
            // DataFusion combines lists as if they were sets, and forgets NULL. This hides one from
            // it.
            return Ok(function::convert(expression, DataType::Boolean));
        }
        Ok(expression)
    }

    fn may_involve_null(&self, expression: &Expr) -> Result<bool> {
        expression.exists(|part| match part {
            Expr::ScalarFunction(call) if call.name().starts_with(PREFIX) => Ok(false),
            Expr::InList(_) | Expr::BinaryExpr(_) | Expr::Alias(_) => Ok(false),
            _ => part.nullable(&self.schema),
        })
    }

    fn arguments<'e>(&self, all: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<Argument>> {
        all.into_iter().map(|it| argument(it, &self.schema)).collect()
    }

    fn call(&mut self, name: &str, arguments: Vec<Expr>) -> Result<Expr> {
        let (index, result) = function::resolve(name, &self.arguments(&arguments)?)?;
        self.used.insert(OVERLOADS[index].signature());
        Ok(function::resolved(index, result).call(arguments))
    }

    /// A cast that makes a literal an `integer`, or that DataFusion put into `VALUES`.
    fn planners_cast(&self, inner: Expr, target: &DataType) -> Result<Expr> {
        let source = argument(&inner, &self.schema)?;
        let wanted = Argument { stored: target.clone(), literal: None };
        if source.known_type()? > wanted.known_type()? {
            return Err(unsupported(format!("mixing {} and {target}", source.stored)));
        }
        common_type(&[source, wanted])?;
        Ok(function::convert(inner, target.clone()))
    }

    /// Converts values that can take each other's place to one type.
    fn mix(&self, values: Vec<&mut Expr>) -> Result<()> {
        let arguments = self.arguments(values.iter().map(|it| &**it))?;
        let Some(common) = common_type(&arguments)? else { return Ok(()) };
        for (value, argument) in values.into_iter().zip(arguments) {
            if argument.stored != common {
                *value = function::convert(mem::take(value), common.clone());
            }
        }
        Ok(())
    }

    /// PostgreSQL compares a subject with each other value in the type of that pair. In a wider
    /// type, a literal would be read otherwise, or an exact number rounded.
    fn pairs_differ<'e>(
        &self,
        subject: &Expr,
        others: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<bool> {
        let own = argument(subject, &self.schema)?.known_type()?;
        let mut types = Vec::new();
        for other in self.arguments(others)?.iter().filter(|it| !it.stored.is_null()) {
            let pair = own.max(other.known_type()?).unwrap_or(Type::Text);
            types.push(if pair.is_exact_number() { Type::Numeric } else { pair });
        }
        Ok(types.windows(2).any(|it| it[0] != it[1]))
    }

    /// Makes it two comparisons, each in its own type.
    fn split_between(&mut self, Between { expr, negated, low, high }: Between) -> Result<Expr> {
        let mut parts = 0;
        expr.apply(|_| {
            parts += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
        // The subject is copied, so each level of them would double the size.
        if parts > 1000 {
            return Err(unsupported("BETWEEN of mixed types with a very long subject"));
        }
        let is_above = self.expression(expr.clone().gt_eq(*low))?;
        let is_within = is_above.and(self.expression(expr.lt_eq(*high))?);
        Ok(if negated { !is_within } else { is_within })
    }

    fn compare(&mut self, mut values: Vec<&mut Expr>) -> Result<()> {
        let arguments = self.arguments(values.iter().map(|it| &**it))?;
        let Some(common) = common_type(&arguments)? else { return Ok(()) };
        check_not_json(&common)?;
        let is_exact = |stored: &DataType| Type::of(stored).is_some_and(Type::is_exact_number);
        for (value, argument) in values.iter_mut().zip(arguments) {
            // DataFusion compares exact numbers rightly, and a scan is narrowed only by a bare
            // column.
            if argument.stored != common && !(is_exact(&argument.stored) && is_exact(&common)) {
                **value = function::convert(mem::take(value), common.clone());
            }
            if Type::of(&common) == Some(Type::Interval) {
                **value = self.call("interval length", vec![mem::take(value)])?;
            }
        }
        Ok(())
    }

    fn check_aggregate(&self, name: &str, arguments: &[Expr], is_distinct: bool) -> Result<()> {
        match name {
            "string_agg" => self.check_text(arguments),
            _ if is_distinct || matches!(name, "min" | "max") => self.check_keys(arguments),
            _ => Ok(()),
        }
    }

    fn is_sum_of_doubles(&self, name: &str, arguments: &[Expr]) -> Result<bool> {
        Ok(name == "sum" && self.arguments(arguments)?.iter().any(|it| it.stored.is_floating()))
    }

    fn check_text(&self, values: &[Expr]) -> Result<()> {
        for argument in self.arguments(values)? {
            if let Some(other) = argument.known_type()?.filter(|it| *it != Type::Text) {
                return Err(unsupported(format!("{} in place of text", other.name())));
            }
        }
        Ok(())
    }

    fn check_keys<'e>(&self, keys: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
        self.arguments(keys)?.iter().try_for_each(|it| check_key(&it.stored))
    }

    fn check_order<'e>(&self, keys: impl IntoIterator<Item = &'e Sort>) -> Result<()> {
        self.check_keys(keys.into_iter().map(|it| &it.expr))
    }
}

/// For `USING`, `INTERSECT` and `EXCEPT`. A matched column has the wider of its two types in
/// PostgreSQL, and the left one in DataFusion, so that `x / 2` would be an integer division.
fn match_columns(mut join: Join) -> Result<LogicalPlan> {
    let mut columns: Vec<_> = join.left.schema().iter().map(Expr::from).collect();
    let mut is_widened = false;
    for (left, right) in &join.on {
        let stored = (left.get_type(join.left.schema())?, right.get_type(join.right.schema())?);
        check_comparable(&stored.0, &stored.1)?;
        let types = Type::of(&stored.0).zip(Type::of(&stored.1));
        let Some((own, wider)) = types.filter(|(own, other)| own < other) else { continue };
        // The left column of `USING` keeps its own type too, under its table's name.
        let (JoinConstraint::On, Expr::Column(column)) = (join.join_constraint, left) else {
            return Err(unsupported(format!(
                "USING of {} and {} (use ON)",
                own.name(),
                wider.name()
            )));
        };
        let wider = if wider == Type::Numeric { value::numeric(0) } else { wider.stored() };
        columns[join.left.schema().index_of_column(column)?] =
            function::convert(left.clone(), wider)
                .alias_qualified(column.relation.clone(), &column.name);
        is_widened = true;
    }
    if !is_widened {
        return Ok(LogicalPlan::Join(join));
    }
    join.left = LogicalPlan::Projection(Projection::try_new(columns, join.left)?).into();
    LogicalPlan::Join(join).recompute_schema()
}

/// Converts each column of a union's inputs to one type.
fn unite(union: &Union) -> Result<LogicalPlan> {
    let mut types = Vec::new();
    for column in 0..union.schema.fields().len() {
        let stored = union.inputs.iter().map(|it| it.schema().field(column).data_type().clone());
        let arguments =
            stored.filter(|it| !it.is_null()).map(|stored| Argument { stored, literal: None });
        types.push(common_type(&arguments.collect::<Vec<_>>())?);
    }
    let mut inputs = Vec::new();
    for input in &union.inputs {
        let columns = input.schema().iter().zip(&types).map(|((table, field), common)| {
            let column = Expr::from((table, field));
            match common {
                Some(common) if common != field.data_type() => {
                    function::convert(column, common.clone())
                        .alias_qualified(table.cloned(), field.name())
                }
                _ => column,
            }
        });
        inputs.push(Arc::new(LogicalPlan::Projection(Projection::try_new(
            columns.collect(),
            input.clone(),
        )?)));
    }
    Ok(LogicalPlan::Union(Union::try_new_with_loose_types(inputs)?))
}

#[tokio::test]
async fn everything_that_is_allowed_is_compared_with_postgres() {
    use crate::{engine::Engine, statement};

    let engine = Engine::new(Default::default()).await.unwrap();
    let names = FUNCTIONS.iter().chain(EXPRESSIONS).map(|it| it.to_string());
    let mut missing: BTreeSet<_> = names.chain(OVERLOADS.iter().map(|it| it.signature())).collect();
    // Lines that begin otherwise are comments, are not queries, or expect an error.
    for query in include_str!("../../tests/corpus.sql")
        .lines()
        .filter(|it| it.starts_with(['S', 'W', '~']) && !it.starts_with("SET"))
    {
        let samples = if query.contains(" samples") || query.contains(" documents") {
            include_str!("../../tests/samples.sql")
        } else {
            ""
        };
        let query = format!("{samples}{}", query.trim_start_matches('~'));
        let parsed = statement::parse(&engine, &query).unwrap().remove(0);
        let statement::Statement::Query(parsed, _) = parsed else {
            panic!("{query} is not a query")
        };
        let bound = engine.plan(*parsed).await.and_then(|plan| bind(plan.logical));
        let (_, used) = bound.unwrap_or_else(|error| panic!("{query}: {error}"));
        missing.retain(|it| !used.contains(it));
    }
    assert!(missing.is_empty(), "tests/corpus.sql does not compare {missing:#?}");
}
