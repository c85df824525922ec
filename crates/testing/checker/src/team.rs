//! The machines that share a run. Each has a connection to every other, and all take the same steps
//! in the same order, as in MPI's collective operations.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpStream},
    thread,
};

use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

/// One machine's connections to the others. The default is a machine that works alone.
#[derive(Default)]
pub struct Team {
    me: usize,
    /// In order of machine, with this one left out.
    others: Vec<TcpStream>,
}

impl Team {
    /// Machines are counted from zero. `others` are in that order, without machine `me`.
    pub fn new(me: usize, others: Vec<TcpStream>) -> io::Result<Self> {
        assert!(me <= others.len());
        others.iter().try_for_each(|link| link.set_nodelay(true))?;
        Ok(Self { me, others })
    }

    /// This machine's number.
    pub fn me(&self) -> usize {
        self.me
    }

    /// How many machines there are.
    pub fn size(&self) -> usize {
        self.others.len() + 1
    }

    /// The connection to another machine.
    pub fn link(&self, machine: usize) -> &TcpStream {
        &self.others[self.slot(machine)]
    }

    fn slot(&self, machine: usize) -> usize {
        assert_ne!(machine, self.me);
        machine - usize::from(machine > self.me)
    }

    fn others(&self) -> impl Iterator<Item = usize> {
        (0..self.size()).filter(|machine| *machine != self.me)
    }

    /// Waits until every machine has given a value, and returns them all in order (an all-gather).
    pub fn gather<T: Serialize + DeserializeOwned>(&self, own: T) -> io::Result<Vec<T>> {
        if self.others.is_empty() {
            return Ok(vec![own]);
        }
        let frame = frame(&own)?;
        let mut all = thread::scope(|threads| {
            let write = |machine| self.blame(machine, self.link(machine).write_all(&frame));
            let writer = threads.spawn(move || self.others().try_for_each(write));
            let read = |machine| self.blame(machine, receive(self.link(machine)));
            let all = self.others().map(read).collect::<io::Result<Vec<T>>>()?;
            writer.join().expect("writing does not panic").map(|()| all)
        })?;
        all.insert(self.me, own);
        Ok(all)
    }

    /// Runs `produce`, which sends parcels to any machines, while `consume` takes those that are sent to
    /// this one (an all-to-all). Returns once this machine has all of its own.
    pub(crate) fn exchange<P: Serialize + DeserializeOwned, T>(
        &self,
        produce: impl FnOnce(&(dyn Fn(usize, P) -> io::Result<()> + Sync)) -> io::Result<T>,
        consume: impl Fn(P) -> io::Result<()> + Sync,
    ) -> io::Result<T> {
        let links: Vec<_> = self.others.iter().map(Mutex::new).collect();
        let send = |machine, parcel: Option<P>| {
            let frame = frame(&parcel)?;
            self.blame(machine, links[self.slot(machine)].lock().write_all(&frame))
        };
        let take_all = |machine| {
            while let Some(parcel) = self.blame(machine, receive(self.link(machine)))? {
                self.leave_on_error(consume(parcel))?;
            }
            Ok(())
        };
        let deliver = |machine, parcel| match machine == self.me {
            true => consume(parcel),
            false => send(machine, Some(parcel)),
        };
        thread::scope(|threads| {
            let start = |machine| threads.spawn(move || take_all(machine));
            let takers: Vec<_> = self.others().map(start).collect();
            let produced = self.leave_on_error(produce(&deliver));
            let ended = self.others().try_for_each(|machine| send(machine, None));
            let taken = takers.into_iter().map(|it| it.join().expect("taking does not panic"));
            let mut errors: Vec<_> = taken.chain([ended]).filter_map(Result::err).collect();
            let produced = produced.map_err(|error| errors.push(error));
            // One failure breaks every connection, so this machine's own is the one to tell.
            let cause = errors.into_iter().min_by_key(|it| it.kind() == LEFT);
            cause.map_or_else(|| Ok(produced.expect("nothing failed")), Err)
        })
    }

    fn blame<T>(&self, machine: usize, result: io::Result<T>) -> io::Result<T> {
        let left = |error| io::Error::new(LEFT, format!("a machine left ({machine}: {error})"));
        self.leave_on_error(result.map_err(left))
    }

    /// No step can end without every machine, so none is left waiting.
    fn leave_on_error<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|_| self.others.iter().for_each(|it| _ = it.shutdown(Shutdown::Both)))
    }
}

const LEFT: io::ErrorKind = io::ErrorKind::ConnectionAborted;

fn frame(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut frame = postcard::to_extend(message, vec![0; 8]).map_err(io::Error::other)?;
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_le_bytes());
    Ok(frame)
}

/// Sends one message to another machine.
pub fn send(mut link: &TcpStream, message: &impl Serialize) -> io::Result<()> {
    link.write_all(&frame(message)?)
}

/// Takes one message from another machine.
pub fn receive<T: DeserializeOwned>(mut link: &TcpStream) -> io::Result<T> {
    let (mut length, mut body) = ([0; 8], Vec::new());
    link.read_exact(&mut length)?;
    link.take(u64::from_le_bytes(length)).read_to_end(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}
