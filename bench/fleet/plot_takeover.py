#!/usr/bin/env python3
"""Plot the timeline of a rack failure: fleet report DIR | plot_takeover.py > timeline.svg"""

import json
import math
import sys
from dataclasses import dataclass
from typing import Any

WIDTH, PANEL_HEIGHT, PLOT_HEIGHT = 760, 190, 130
LEFT_MARGIN, RIGHT_MARGIN, TOP_MARGIN = 70, 20, 35
TICK_SECONDS = 10
COLORS = {"unaffected": "#1f77b4", "failing": "#d62728", "successor": "#2ca02c"}

Point = tuple[float, float]


@dataclass(frozen=True)
class Panel:
    title: str
    roles: tuple[str, ...]
    field: str


PANELS = (
    Panel("Small commits/s of the failed rack's databases", ("failing", "successor"), "commits_per_second"),
    Panel("Small commits/s of the other databases", ("unaffected",), "commits_per_second"),
    Panel("p99 of the other databases, ms", ("unaffected",), "p99_ms"),
)


def compute_tick_step(maximum: float) -> float:
    """Return 1, 2 or 5 times a power of ten, such that at most five steps reach maximum."""
    power = math.pow(10, math.floor(math.log10(maximum / 5)))
    return next(factor * power for factor in (1, 2, 5, 10) if 5 * factor * power >= maximum)


def format_text(point: Point, text: str, anchor: str, color: str = "black") -> str:
    return f'<text x="{point[0]:.0f}" y="{point[1]:.0f}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def format_line(points: list[Point], color: str) -> str:
    coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="1.5"/>'


def draw_panel(panel: Panel, timeline: list[dict[str, Any]], failure_second: int, top: int) -> list[str]:
    series = {role: [row.get(f"{role}_small", {}).get(panel.field, 0) for row in timeline] for role in panel.roles}
    maximum = max(1.0, *(max(values) for values in series.values()))
    step = compute_tick_step(maximum)
    step_count = math.ceil(maximum / step)
    limit = step * step_count

    def project_point(second: float, value: float) -> Point:
        x = LEFT_MARGIN + (WIDTH - LEFT_MARGIN - RIGHT_MARGIN) * second / len(timeline)
        return x, top + PLOT_HEIGHT * (1 - value / limit)

    elements = [format_text((LEFT_MARGIN, top - 10), panel.title, "start")]
    for value in (index * step for index in range(step_count + 1)):
        x, y = project_point(0, value)
        elements.append(format_line([(x, y), project_point(len(timeline), value)], "#ddd"))
        elements.append(format_text((x - 6, y + 4), f"{value:,g}", "end"))
    for second in range(failure_second % TICK_SECONDS, len(timeline) + 1, TICK_SECONDS):
        x, y = project_point(second, 0)
        elements.append(format_line([(x, y), (x, top)], "black" if second == failure_second else "#ddd"))
        elements.append(format_text((x, y + 16), f"{second - failure_second} s", "middle"))
    for index, (role, values) in enumerate(series.items()):
        points = [project_point(second + end, value) for second, value in enumerate(values) for end in (0, 1)]
        elements.append(format_line(points, COLORS[role]))
        legend_x = WIDTH - RIGHT_MARGIN - 70 * (len(series) - 1 - index)
        elements.append(format_text((legend_x, top - 10), role, "end", COLORS[role]))
    return elements


def print_plot(report: dict[str, Any]) -> None:
    failure_second = report["scenario"]["fail_at_ns"] // 10**9
    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{PANEL_HEIGHT * len(PANELS)}"'
          ' font-family="sans-serif" font-size="12">')
    print('<rect width="100%" height="100%" fill="white"/>')
    for index, panel in enumerate(PANELS):
        print(*draw_panel(panel, report["timeline"], failure_second, TOP_MARGIN + index * PANEL_HEIGHT), sep="\n")
    print("</svg>")


if __name__ == "__main__":
    print_plot(json.load(sys.stdin))
