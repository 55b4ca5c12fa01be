"""The volumes on which a project's tests run."""

import sys
from typing import Any

from django.db.backends.base.creation import BaseDatabaseCreation

import fencepost


class DatabaseCreation(BaseDatabaseCreation):
    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        """Its first write will create the volume."""
        name: str = self._get_test_db_name()
        if not keepdb and self._exists(name):
            question = f"The test volume {name} exists. Type 'yes' to delete it: "
            if not autoclobber and input(question) != "yes":
                self.log("Tests cancelled.")
                sys.exit(1)
            self._destroy_test_db(name, verbosity)
        return name

    def _clone_test_db(self, suffix: str, verbosity: int, keepdb: bool = False) -> None:
        name = self.get_test_db_clone_settings(suffix)["NAME"]
        if not (keepdb and self._exists(name)):
            self._destroy_test_db(name, verbosity)
            with self._client() as client:
                client.fork(self.connection.settings_dict["NAME"], name)

    def _destroy_test_db(self, name: str, verbosity: int) -> None:
        if self._exists(name):
            with self._client() as client:
                client.delete(name)

    def _exists(self, name: str) -> bool:
        with self._client() as client:
            try:
                client.head(name)
            except fencepost.NoSuchVolume:
                return False
        return True

    def _client(self) -> "fencepost.Client":
        settings: dict[str, Any] = self.connection.get_connection_params()
        return fencepost.Client(
            settings["nodes"], token=settings["token"], ca_file=settings.get("ca_file")
        )
