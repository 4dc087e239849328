//! The budget of a link whose rate is known: what a host's services send at their promised rates.

use tailbound_ledger::{Host, Job};
use tailbound_model::Template;

use super::fit::Miss;
use crate::{
    capacity::{even_rate, is_same_program, twins},
    measured::{HostView, Survey},
};

/// Replies may fill this share of a link. The rest is for packet headers, and to drain its queue.
pub(super) const LINK_USE: f32 = 0.7;
/// How many of a service's twins are asked for the size of their replies, and how many replicas of each.
const ASKED: usize = 3;

impl<'a> Survey<'a> {
    /// How many more replicas of `job` the host's link can carry.
    pub(super) fn link_room(
        &self,
        host: &Host,
        view: &HostView,
        job: &Job,
    ) -> Result<u32, Miss<'a>> {
        let Some(link) = view.digest.link_rate.map(|rate| rate as f32) else { return Ok(u32::MAX) };
        let taken = self.link_taken(host, view);
        let need = self.sent(view, job, &job.spec().template, None).unwrap_or(0.0);
        let free = LINK_USE * link - taken;
        if need > free {
            return Err(Miss::Link { link, taken, need });
        }
        Ok(if need > 0.0 { (free / need) as u32 } else { u32::MAX })
    }

    /// Whether its services send more at their promised rates than its link may carry.
    pub(crate) fn is_link_overfull(&self, host: &Host) -> bool {
        let link = self.view(host).and_then(|view| Some((view, view.digest.link_rate? as f32)));
        link.is_some_and(|(view, link)| self.link_taken(host, view) > LINK_USE * link)
    }

    fn link_taken(&self, host: &Host, view: &HostView) -> f32 {
        let staying =
            host.tasks.values().filter(|task| task.class.is_committed() && !task.is_stopping());
        staying
            .filter_map(|task| {
                let owner = self.ledger.job(task.job)?;
                let own = view.resident(task.id).and_then(|(_, usage)| usage.reply_bytes());
                self.sent(view, owner, owner.template_of(task), own)
            })
            .sum()
    }

    /// The bytes a second that a replica sends at its promised rate, going by `own` replies, else by
    /// those of its job, of a twin on this host, or of a measured twin anywhere.
    fn sent(
        &self,
        view: &HostView,
        job: &Job,
        template: &Template,
        own: Option<f32>,
    ) -> Option<f32> {
        let rate = even_rate(template.promise.as_ref()?, job.current.replicas);
        let of_job = |job: &Job| {
            self.ledger
                .tasks_of(job)
                .take(ASKED)
                .find_map(|(task, host)| self.view(host)?.resident(task.id)?.1.reply_bytes())
        };
        let beside = || {
            view.residents().find_map(|(resident, usage)| {
                let theirs = &self.ledger.job(resident.job)?.spec().template;
                usage.reply_bytes().filter(|_| is_same_program(template, theirs))
            })
        };
        let anywhere = || twins(self, job.spec()).take(ASKED).find_map(of_job);
        Some(rate * own.or_else(|| of_job(job)).or_else(beside).or_else(anywhere)?)
    }
}
