//! An SVG plot of each observer's error against the observation time.

use crate::estimator::{Errors, Observer};
use crate::report::{Report, VariantResult};
use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::prelude::*;
use std::path::Path;

const COLORS: [RGBColor; 3] = [
    RGBColor(0, 90, 181),
    RGBColor(230, 140, 0),
    RGBColor(200, 30, 30),
];

type Level = (&'static str, fn(&Errors) -> f64);

pub fn write_plot(report: &Report, path: &Path) -> Result<()> {
    let draw_panels = || {
        let canvas = SVGBackend::new(path, (1200, 800)).into_drawing_area();
        canvas.fill(&WHITE)?;
        let levels: [Level; 2] = [
            ("initial", |errors| errors.initial_level),
            ("current", |errors| errors.current_level),
        ];
        for (index, panel) in canvas.split_evenly((2, 2)).iter().enumerate() {
            let observer = [Observer::Wiretap, Observer::KeyHolder][index / 2];
            let bound = observer.get_bounds()[index % 2];
            draw_panel(panel, report, observer, levels[index % 2], bound)?;
        }
        anyhow::Ok(canvas.present()?)
    };
    draw_panels().with_context(|| format!("cannot write {}", path.display()))
}

/// Returns the lowest error at each time among the first `estimator_count` estimators of `observer`.
fn list_lowest_errors(
    variant: &VariantResult,
    (observer, estimator_count): (Observer, usize),
    get_error: fn(&Errors) -> f64,
) -> Vec<(f64, f64)> {
    let results = (variant.estimators.iter())
        .filter(|result| result.observer == observer)
        .take(estimator_count);
    (variant.estimators[0].errors.iter().enumerate())
        .map(|(window, errors)| {
            let values = results
                .clone()
                .map(|result| get_error(&result.errors[window]));
            (errors.time_s.into(), values.fold(f64::INFINITY, f64::min))
        })
        .collect()
}

fn draw_panel(
    panel: &DrawingArea<SVGBackend, Shift>,
    report: &Report,
    observer: Observer,
    (level_name, get_error): Level,
    bound: Option<f64>,
) -> Result<()> {
    let baseline = list_lowest_errors(&report.product, (observer, 1), get_error);
    let (start_s, end_s) = (baseline[0].0, f64::from(report.plan.duration_s));
    let title = format!(
        "Best {} estimate of the {level_name} level",
        observer.get_name()
    );
    let mut chart = ChartBuilder::on(panel)
        .caption(title, ("sans-serif", 20))
        .margin(15)
        .x_label_area_size(40)
        .y_label_area_size(50)
        .build_cartesian_2d((start_s..end_s).log_scale(), (0.3..25.0).log_scale())?;
    (chart.configure_mesh())
        .x_desc("observation time (s)")
        .y_desc("RMS error (points)")
        .x_label_formatter(&|time_s| format!("{time_s:.0}"))
        .draw()?;
    let variants = std::iter::once(&report.product).chain(&report.controls);
    let curves = variants.zip(COLORS).map(|(variant, color)| {
        let points = list_lowest_errors(variant, (observer, usize::MAX), get_error);
        (variant.name, color.stroke_width(2), points)
    });
    let bound = bound.map(|bound| {
        (
            "Bound",
            BLACK.into(),
            vec![(start_s, bound), (end_s, bound)],
        )
    });
    let baseline = (
        "Without link traffic",
        BLACK.mix(0.25).stroke_width(6),
        baseline,
    );
    for (label, style, points) in std::iter::once(baseline).chain(curves).chain(bound) {
        (chart.draw_series(LineSeries::new(points, style))?)
            .label(label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    (chart.configure_series_labels())
        .position(SeriesLabelPosition::MiddleLeft)
        .background_style(WHITE.mix(0.8))
        .draw()?;
    Ok(())
}
