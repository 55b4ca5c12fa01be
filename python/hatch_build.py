"""Puts the SQLite extension in the wheel, and its Rust sources in the source distribution.

Where the extension cannot be built, the wheel is pure Python, and only `connect` is of no use.
"""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface
from packaging.tags import platform_tags

CARGO = ["cargo", "build", "--release", "--locked", "--package", "fencepost-sqlite"]


class ExtensionHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        unpacked = Path(self.root, "rust")
        workspace = unpacked if unpacked.exists() else Path(self.root).parent
        if self.target_name == "sdist":
            sources = [*workspace.glob("Cargo.*"), *workspace.glob("crates/*/*")]
            build_data["force_include"] |= {
                str(path): f"rust/{path.relative_to(workspace)}"
                for path in sources
                if path.name != "tests"
            }
        elif version != "editable" and (library := self.library(workspace)):
            name = f"fencepost/libfencepost_sqlite{library.suffix}"
            build_data["force_include"][str(library)] = name
            # SQLite loads it, not Python, so it suits every Python on this platform.
            build_data["tag"] = f"py3-none-{next(platform_tags())}"
            build_data["pure_python"] = False

    def library(self, workspace: Path) -> Path | None:
        if prebuilt := os.environ.get("FENCEPOST_EXTENSION"):
            return Path(prebuilt).resolve(strict=True)
        command = [*CARGO, "--message-format=json-render-diagnostics"]
        try:
            messages = subprocess.check_output(command, cwd=workspace).splitlines()
        except (OSError, subprocess.CalledProcessError) as error:
            self.app.display_warning(f"The wheel will lack the SQLite extension: {error}")
            return None
        built = [message for message in map(json.loads, messages) if "filenames" in message]
        return Path(built[-1]["filenames"][0])
