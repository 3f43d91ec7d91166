//! Finds out what a store holds already, so that a session can go on from there.

use anyhow::{Result, bail};
use shoal_catalog::backups::Saved;

use crate::chain::Chain;
use crate::objects::{Base, LOG, LogPiece};
use crate::persist::Refused;
use crate::session::{Anchor, Stored};
use crate::store::{Broken, Store};

/// What a store holds.
#[derive(Default)]
pub struct Earlier {
    /// Where its newest chain ends. It has that one's base unless the chain is broken.
    pub stored: Stored,
    /// What can be restored from that chain.
    pub saved: Saved,
}

impl Earlier {
    /// Looks at a store. The catalog is at this `revision`.
    pub async fn read(store: &Store, revision: u64) -> Result<Self> {
        let Some(chain) = Chain::newest_near(store, revision).await? else {
            // A first backup that was never finished has left some of its log.
            let Some(last) = store.list(LOG, "").await?.pop() else { return Ok(Self::default()) };
            let mut sections = store.get_message::<LogPiece>(&last.name).await?.sections;
            sections.dedup_by_key(|it| it.graph);
            let marks = sections.iter().map(|it| it.page.through).collect();
            let stored = Stored { marks, revision: sections[0].page.revision, ..Stored::default() };
            return Ok(Self { stored, ..Self::default() });
        };
        let base: Base = match store.get_message(&chain.base.object.name).await {
            Err(error) if Broken::is_damage(&error) => {
                bail!(Refused(format!("{error}: delete it, and run this again")))
            }
            base => base?,
        };
        let marks = base.graphs.iter().map(|it| it.page.through).collect();
        let mut stored = Stored { marks, at: base.graphs[0].page.at, ..Stored::default() };
        stored.revision = chain.log.last().unwrap_or(&chain.base).stretch.revision;
        stored.last_piece = chain.log.last().map(|it| it.object.name.clone());
        // With two writers, the last piece may end before the one before it.
        for piece in chain.log.iter().rev().take(4) {
            let piece = match store.get_message::<LogPiece>(&piece.object.name).await {
                Err(error) if error.is::<Broken>() => {
                    return Ok(Self { stored, ..Self::default() });
                }
                piece => piece?,
            };
            stored.bytes = stored.bytes.max(piece.bytes_since_base);
            stored.at = stored.at.max(piece.sections[0].page.at);
            for section in piece.sections {
                let mark = &mut stored.marks[section.graph as usize];
                *mark = std::cmp::max_by_key(*mark, section.page.through, |it| it.epoch);
            }
            if stored.epochs() == chain.ends {
                break;
            }
        }
        if chain.epochs().is_none() {
            return Ok(Self { stored, ..Self::default() });
        }
        let (object, stretch) = (&chain.base.object, chain.base.stretch.clone());
        stored.base = Some(Anchor::new(object.name.clone(), stretch, base, object.age));
        Ok(Self { saved: Saved { epoch: chain.ends[0], at: stored.at, follows: false }, stored })
    }
}
