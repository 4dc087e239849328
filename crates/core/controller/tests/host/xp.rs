use crate::world::*;
fn run(seed: u64, rate: f64, median: f64, harm: Option<f64>) -> (usize, usize, f64, f64, f64) {
    let mut w = World::new(seed, rate);
    w.median = median;
    w.one_worker = std::env::var("C").map_or(true, |c| c != "span");
    w.queued_share = Some(0.0);
    w.service_use.cpu = rate * median * 1.18e-3;
    w.run(20.0);
    let ids = harm.map(|h| (w.add(CPU, h), w.add(CPU, 0.0)));
    w.windows.clear();
    let s = w.run(600.0);
    let (mut n, mut bad, mut a, mut l, mut ta, mut tl) = (0, 0, 0, 0, 0, 0);
    for (all, late) in w.windows.values() {
        a += all;
        l += late;
        ta += all;
        tl += late;
        if a >= 1000 {
            n += 1;
            bad += (l * 100 > a) as usize;
            a = 0;
            l = 0;
        }
    }
    let (g, i) = ids.map_or((0.0, 0.0), |(g, i)| (s[&g], s[&i]));
    (bad, n, tl as f64 / ta as f64, g, i)
}
#[test]
fn xp() {
    let cases = [
        (40.0, 1.5),
        (40.0, 2.0),
        (200.0, 1.0),
        (200.0, 1.35),
        (1500.0, 0.3),
        (1500.0, 0.4),
        (3000.0, 0.18),
        (3000.0, 0.22),
    ];
    let cases = match std::env::var("C").as_deref() {
        Ok("span") => [
            (40.0, 1.5),
            (40.0, 2.2),
            (200.0, 1.8),
            (200.0, 2.5),
            (1500.0, 1.5),
            (1500.0, 2.2),
            (1500.0, 2.6),
            (3000.0, 2.0),
        ],
        Ok("near") => [
            (40.0, 2.2),
            (40.0, 2.4),
            (200.0, 1.5),
            (200.0, 1.62),
            (1500.0, 0.44),
            (1500.0, 0.46),
            (3000.0, 0.24),
            (3000.0, 0.25),
        ],
        Ok("new") => [
            (25.0, 1.8),
            (70.0, 1.5),
            (120.0, 1.4),
            (400.0, 0.8),
            (400.0, 0.95),
            (800.0, 0.55),
            (800.0, 0.63),
            (2200.0, 0.27),
        ],
        _ => cases,
    };
    let out: Vec<String> = std::thread::scope(|sc| {
        let hs: Vec<_> = cases
            .iter()
            .map(|&(rate, median)| {
                sc.spawn(move || {
                    let mut line = format!("{rate:5} {median:5}");
                    let mut t = (0, 0.0, 0.0, 0.0);
                    let mut bb = 0.0;
                    for harm in [
                        None,
                        Some(0.0),
                        Some(0.1),
                        Some(0.2),
                        Some(0.35),
                        Some(0.5),
                        Some(0.8),
                        Some(1.5),
                    ] {
                        let r: Vec<_> = (1..=5).map(|s| run(s, rate, median, harm)).collect();
                        let (bad, n) = (
                            r.iter().map(|x| x.0).sum::<usize>(),
                            r.iter().map(|x| x.1).sum::<usize>(),
                        );
                        let m = |f: fn(&(usize, usize, f64, f64, f64)) -> f64| {
                            r.iter().map(f).sum::<f64>() / 5.0
                        };
                        let b = 100.0 * bad as f64 / n as f64;
                        if harm.is_none() {
                            t.1 = b
                        } else {
                            t.0 += (b <= t.1 + 1.0 && m(|x| x.2) <= 0.01) as u32;
                            t.2 += m(|x| x.3) / 7.0;
                            t.3 += m(|x| x.4) / 7.0;
                        }
                        bb += b / 7.0;
                        line += &format!(" |{:4.1}% {:.2} {:.2}", b, m(|x| x.3), m(|x| x.4));
                    }
                    line + &format!(" || held {} g {:.2} i {:.2} b {bb:.2}", t.0, t.2, t.3)
                })
            })
            .collect();
        hs.into_iter().map(|h| h.join().unwrap()).collect()
    });
    println!("{}", out.join("\n"));
}
#[test]
fn trace() {
    let Ok(t) = std::env::var("T") else { return };
    let t: Vec<f64> = t.split(',').map(|x| x.parse().unwrap()).collect();
    let (rate, median) = (t[0], t[1]);
    let mut w = World::new(t[3] as u64, rate);
    w.median = median;
    w.one_worker = std::env::var("C").map_or(true, |c| c != "span");
    w.queued_share = Some(0.0);
    w.service_use.cpu = rate * median * 1.18e-3;
    w.run(20.0);
    let (g, i) = (w.add(CPU, t[2]), w.add(CPU, 0.0));
    let mut last = String::new();
    for s in 0..600 {
        w.windows.clear();
        let sp = w.run(1.0);
        let (a, l) = w.windows.values().fold((0, 0), |x, y| (x.0 + y.0, x.1 + y.1));
        let now = format!("{:.2} {:.2}", sp[&g], sp[&i]);
        if now != last || (l * 100 > a && rate > 100.0) {
            println!("@{s} {now} {}", if l * 100 > a { format!("BAD {l}") } else { String::new() });
        }
        last = now;
        for n in w.notices.drain(..) {
            if !n.evidence.contains("to protect") {
                println!(
                    "@     {:?} {}",
                    n.job.map(|j| j.0 % 10),
                    &n.evidence[..n.evidence.len().min(190)]
                );
            }
        }
    }
}
