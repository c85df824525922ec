#!/usr/bin/env python3
"""disk.py FOLDER: times a log's kind of writes on that folder's disk, by size and by the number of writers.

Each writer appends to a file of its own, which was filled beforehand. Every write is direct and durable.
"""

import mmap
import os
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

FILE_BYTES = 256 << 20
SECONDS = 1.0
SUSTAINED_SECONDS = 10.0
SIZES = (512, 4 << 10, 16 << 10, 64 << 10, 256 << 10, 1 << 20)
WRITERS = (1, 5, 10)


def write(path: Path, size: int, seconds: float, flags: int) -> list[float]:
    """Returns how long each write took. Without O_DSYNC, a sync follows each."""
    file, block = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | flags), mmap.mmap(-1, size)
    block.write(os.urandom(size))
    took: list[float] = []
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        os.pwrite(file, block, len(took) * size % FILE_BYTES)
        if not flags & os.O_DSYNC:
            os.fdatasync(file)
        took.append(time.monotonic() - began)
    os.close(file)
    return took


def trial(files: list[Path], size: int, seconds: float = SECONDS, flags: int = os.O_DSYNC) -> str:
    with ProcessPoolExecutor(len(files)) as pool:
        writers = [pool.submit(write, file, size, seconds, flags) for file in files]
        took = sorted(each for writer in writers for each in writer.result())
    p50, p99 = (1000 * took[int(rank * len(took))] for rank in (0.5, 0.99))
    return f"{size / 1024:g}K {p50:.2f}/{p99:.1f}/{len(took) * size / seconds / 1e6:.0f}"


def main(folder: Path) -> None:
    device = Path(f"/sys/dev/block/{os.major(folder.stat().st_dev)}:{os.minor(folder.stat().st_dev)}").resolve()
    queue = device / "queue" if (device / "queue").exists() else device.parent / "queue"
    facts = ("logical_block_size", "physical_block_size", "write_cache", "fua", "max_sectors_kb")
    print(", ".join(f"{fact} {(queue / fact).read_text().strip()}" for fact in facts))
    sizes = [size for size in SIZES if size >= int((queue / "logical_block_size").read_text())]
    with tempfile.TemporaryDirectory(dir=folder) as work:
        files = [Path(work, str(number)) for number in range(max(WRITERS))]
        for file in files:
            file.write_bytes(os.urandom(1 << 20) * (FILE_BYTES >> 20))
        os.sync()
        print("size p50 ms/p99 ms/MB a second")
        for writers in WRITERS:
            print(f"{writers} with O_DSYNC: " + ", ".join(trial(files[:writers], size) for size in sizes))
        print("10 with fdatasync: " + ", ".join(trial(files, size, flags=0) for size in sizes))
        growing = [file.with_suffix(".new") for file in files]
        print(f"10 on files that grow: {trial(growing, 64 << 10)}")
        print(f"10 for {SUSTAINED_SECONDS:.0f} s: {trial(files, 256 << 10, SUSTAINED_SECONDS)}")


if __name__ == "__main__":
    main(Path(sys.argv[1])) if len(sys.argv) == 2 else sys.exit(__doc__)
