"""`swarmgrad join`: run one peer. The same command resumes."""

import os
from argparse import SUPPRESS, ArgumentParser, BooleanOptionalAction, Namespace
from pathlib import Path

from swarmgrad.arguments import between
from swarmgrad.cli import signals
from swarmgrad.cli.options import add_addresses, add_home

THREAD_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "VECLIB_MAXIMUM_THREADS")


def configure(parser: ArgumentParser) -> None:
    parser.add_argument(
        "invite",
        nargs="*",
        metavar="INVITE",
        help="needed the first time, and if join asks for a new one; - reads it from standard input",
    )
    add_home(parser)
    add_addresses(parser)
    add = parser.add_argument
    add("--behind-nat", action="store_true", help="forget the address, and only dial out, as a new peer does")
    add("--open-port", action="store_true", help="have the router forward a port over UPnP while this runs")
    add("--threads", type=between(1, 4096), metavar="N", help="for gradients and the optimizer (default: 1)")
    add("--device", help="the PyTorch device for gradients, such as cuda (default: cpu)")
    add("--upload-mbit", type=between(0.0, 1e6), metavar="X", help="a cap in Mbit/s (default: 0, for none)")
    add(
        "--disk-gb",
        type=between(0.0, 1e6),
        metavar="X",
        help="prune old steps and data to stay within this (default: 4, or what the run needs)",
    )
    add("--hours", metavar="FROM-TO,...", help="take part only then, as in 22:00-07:00 (default: always)")
    add(
        "--monthly-upload-gb",
        type=between(0.0, 1e9),
        metavar="X",
        help="take a break until the next month after so much (default: 0, for no limit)",
    )
    add(
        "--yield-above",
        type=between(0.0, 100.0),
        metavar="PERCENT",
        help="take a break while other programs use more of the CPU, such as 25 (default: 0, for never)",
    )
    add("--name", help="what the leaderboard calls you, in every member's ledger")
    add("--team", metavar="NAME", help="add your credit to that team's on the leaderboard")
    add("--ask", action=BooleanOptionalAction, help="consent to no amendment until you `amend --accept` it")
    add("--any-data", action=BooleanOptionalAction, help="consent in advance to the organizer's new data")
    add("--any-rates", action=BooleanOptionalAction, help="consent in advance to any rate, decay or momentum")
    add("--archive", action=BooleanOptionalAction, help="keep all data, steps and evidence, without a limit")
    add("--steps", type=between(1, 1 << 40), metavar="K", help="leave once step K is committed")
    add("--repair", action="store_true", help="first check all files, and fetch damaged ones again")
    add(
        "--temporary", action="store_true", help="accept a folder that a reboot empties, and so loses the key"
    )
    add(
        "--private-network", action="store_true", help="call an invitation's private addresses without asking"
    )
    add("--moved", action="store_true", help="no other copy of this folder has run, and no member is ahead")
    add(
        "--at-step",
        type=between(0, 1 << 40),
        metavar="K",
        help="follow a successor that lacks this folder's steps after K",
    )
    add(
        "--trust-founder", action="store_true", help="follow a successor whose model this folder cannot check"
    )
    add(
        "--stay",
        action=BooleanOptionalAction,
        help="after the last step, serve the model to latecomers (default: only as the organizer's service)",
    )
    add("--dashboard", metavar="[HOST:]PORT", help="serve the read-only dashboard, on loopback by default")
    add("--tensorboard", type=Path, metavar="DIR", help="write TensorBoard logs there")
    add("--export-every", nargs=2, metavar=("N", "DIR"), help="export each Nth step there, and the last")
    add(
        "--then", metavar="COMMAND", help="run this on each such export, whose path replaces {} or comes last"
    )
    add("--returning", action="store_true", help=SUPPRESS)
    parser.set_defaults(for_good=False, watching=False)
    parser.epilog = "The options from --address to --archive are remembered."


def run(arguments: Namespace) -> None:
    if arguments.returning:
        signals.take_over()
    home = arguments.home
    threads = arguments.threads or (home.settings().threads if home.settings_file.exists() else 1)
    # BLAS libraries read these once, when NumPy is first imported.
    os.environ.update(dict.fromkeys(THREAD_VARIABLES, str(threads)))
    from swarmgrad.cli.volunteer import take_part

    take_part(arguments)
