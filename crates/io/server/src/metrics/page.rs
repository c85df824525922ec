//! A page in Prometheus's text format, made of values that were counted elsewhere.

use prometheus::{
    TextEncoder,
    core::Collector,
    proto::{Bucket, LabelPair, Metric, MetricFamily, MetricType},
};
use tally_types::Histogram;

#[derive(Default)]
pub struct Page(Vec<MetricFamily>);

impl Page {
    pub fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.add(name, help, MetricType::GAUGE, vec![gauge(value)]);
    }

    /// Several of one name, told apart by `label`.
    pub fn gauges<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        all: impl Iterator<Item = (&'a str, f64)>,
    ) {
        let all = all.map(|(member, value)| labelled(gauge(value), label, member));
        self.add(name, help, MetricType::GAUGE, all.collect());
    }

    /// A gauge that is 1 for each of `members`, told apart by `label`. With none, it is a lone 0.
    pub fn set(&mut self, name: &str, help: &str, label: &str, members: &[impl ToString]) {
        let all = members.iter().map(|it| labelled(gauge(1.0), label, &it.to_string()));
        let none = members.is_empty().then(|| gauge(0.0));
        self.add(name, help, MetricType::GAUGE, all.chain(none).collect());
    }

    /// A gauge that is always 1, and says what it has to say in its labels.
    pub fn info(&mut self, name: &str, help: &str, labels: &[(&str, String)]) {
        let metric = labels.iter().fold(gauge(1.0), |it, (name, value)| labelled(it, name, value));
        self.add(name, help, MetricType::GAUGE, vec![metric]);
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.add(&format!("{name}_total"), help, MetricType::COUNTER, vec![counter(value)]);
    }

    /// Several of one name, told apart by `label`.
    pub fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        all: impl Iterator<Item = (&'static str, u64)>,
    ) {
        let all = all.map(|(value, count)| labelled(counter(count), label, value));
        self.add(&format!("{name}_total"), help, MetricType::COUNTER, all.collect());
    }

    pub fn histogram(&mut self, name: &str, help: &str, counted: &Histogram) {
        self.add(name, help, MetricType::HISTOGRAM, vec![histogram(counted)]);
    }

    /// Several of one name, told apart by `label`.
    pub fn histograms(&mut self, name: &str, help: &str, label: &str, all: &[(&str, &Histogram)]) {
        let all = all.iter().map(|(value, counted)| labelled(histogram(counted), label, value));
        self.add(name, help, MetricType::HISTOGRAM, all.collect());
    }

    pub fn collect(&mut self, collector: &dyn Collector) {
        self.0.extend(collector.collect().into_iter().filter(|it| !it.get_metric().is_empty()));
    }

    pub fn finish(self) -> String {
        TextEncoder::new().encode_to_string(&self.0).expect("every family has a name and a value")
    }

    fn add(&mut self, name: &str, help: &str, kind: MetricType, metrics: Vec<Metric>) {
        let mut family = MetricFamily::default();
        family.set_name(format!("tallydb_{name}"));
        family.set_help(help.into());
        family.set_field_type(kind);
        family.set_metric(metrics.into());
        self.0.push(family);
    }
}

fn gauge(value: f64) -> Metric {
    let mut metric = Metric::default();
    metric.mut_gauge().set_value(value);
    metric
}

fn counter(value: u64) -> Metric {
    let mut metric = Metric::default();
    metric.mut_counter().set_value(value as f64);
    metric
}

fn histogram(counted: &Histogram) -> Metric {
    let (mut metric, mut so_far) = (Metric::default(), 0);
    let shown = metric.mut_histogram();
    for (top, count) in Histogram::bounds().zip(counted.buckets) {
        so_far += count;
        let mut bucket = Bucket::default();
        bucket.set_upper_bound(top.as_secs_f64());
        bucket.set_cumulative_count(so_far);
        shown.mut_bucket().push(bucket);
    }
    shown.set_sample_count(counted.count());
    shown.set_sample_sum(counted.sum.as_secs_f64());
    metric
}

fn labelled(mut metric: Metric, name: &str, value: &str) -> Metric {
    let mut label = LabelPair::default();
    label.set_name(name.into());
    label.set_value(value.into());
    metric.mut_label().push(label);
    metric
}
