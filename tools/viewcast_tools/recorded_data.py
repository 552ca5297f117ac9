"""Reads a user's data directory. docs/scenarios.md describes its layout."""

import bisect
import csv
import math
from dataclasses import dataclass
from pathlib import Path

from viewcast_tools.scenario import InputError

MAX_FILE_SIZE = 64 << 20

Trace = list[tuple[float, ...]]


@dataclass(frozen=True)
class DataDirectory:
    path: Path

    def list_files(self, pattern: str) -> list[Path]:
        paths = sorted(path for path in self.path.glob(pattern) if path.name != "index.csv")
        if not paths:
            raise InputError(f"{self.path}: no file matches {pattern}")
        return paths

    def load_round_trips_ms(self) -> dict[str, dict[str, float]]:
        """Return the round trips between cities, without the pairs whose cell is empty."""
        path = self.list_files("latency/*.csv")[0]
        rows = read_rows(path, ("city",))
        cities = [row["city"].lower() for row in rows]
        for city, row in zip(cities, rows, strict=True):
            if not city or city not in row:
                raise InputError(f'{path}: city "{row["city"]}" has a row but no column')
        return {
            city: {other: parse_number(path, other, row[other]) for other in cities if row.get(other)}
            for city, row in zip(cities, rows, strict=True)
        }


def read_rows(path: Path, columns: tuple[str, ...]) -> list[dict[str, str]]:
    """Return the rows by lower-case column name. Commas, semicolons or tabs separate the cells."""
    try:
        if path.stat().st_size > MAX_FILE_SIZE:
            raise InputError(f"{path}: the file is larger than {MAX_FILE_SIZE} bytes")
        with path.open(encoding="utf-8-sig", newline="") as file:
            text_lines = [line for line in file if line.strip()]
        delimiter = csv.Sniffer().sniff(text_lines[0], delimiters=",;\t").delimiter if text_lines else ","
        reader = csv.reader(text_lines, delimiter=delimiter)
        lines = [[cell.strip() for cell in line] for line in reader if "".join(line).strip()]
    except (OSError, UnicodeError, csv.Error) as error:
        raise InputError(f"{path}: {error}") from error
    if len(lines) < 2:
        raise InputError(f"{path}: expected a header and at least one row")
    header = [name.lower() for name in lines[0]]
    for column in columns:
        if header.count(column) != 1:
            raise InputError(f'{path}: the first line has {header.count(column)} columns "{column}", expected 1')
    for line in lines[1:]:
        if any(line[len(header) :]):
            raise InputError(f"{path}: the row {line[:8]} has {len(line)} cells, but the header has {len(header)}")
    return [dict.fromkeys(columns, "") | dict(zip(header, line, strict=False)) for line in lines[1:]]


def parse_number(path: Path, column: str, text: str) -> float:
    try:
        value = float(text)
    except ValueError:
        value = math.nan
    if not math.isfinite(value):
        raise InputError(f'{path}: column "{column}" has "{text}", expected a number')
    return value


def load_trace(path: Path, *columns: str) -> Trace:
    """Return (time_s, *columns) for each row, in time order."""
    columns = ("time_s", *columns)
    return sorted(tuple(parse_number(path, name, row[name]) for name in columns) for row in read_rows(path, columns))


def sample_trace(trace: Trace, time_s: float) -> tuple[float, ...]:
    """Return the values in force at time_s. The trace plays forward and backward in turn, so it never jumps."""
    length_s = trace[-1][0] - trace[0][0]
    offset_s = length_s - abs(time_s % (2 * length_s) - length_s) if length_s else 0
    return trace[max(0, bisect.bisect_right(trace, (trace[0][0] + offset_s, math.inf)) - 1)][1:]
