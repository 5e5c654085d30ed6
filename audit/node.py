"""One `huddle node` process, and a client that records every call to it."""

import http.client
import json
import os
import shutil
import subprocess
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import IO
from urllib.parse import urlsplit

from .history import Json, Recorder

CONNECTION_ERRORS = (OSError, http.client.HTTPException)
HTTP_TIMEOUT_SECONDS = 60


def create_error(code: str, message: str) -> Json:
    return {"error": {"code": code, "message": message, "retryable": True}}


def parse_response(text: str | bytes) -> Json:
    """Returns the JSON object in `text`. An array becomes the object's `items`."""
    value = json.loads(text)
    return value if isinstance(value, dict) else {"items": value}


class Node:
    def __init__(self, index: int, binary: Path, directory: Path, transport: str, recorder: Recorder) -> None:
        self.index = index
        self.directory = directory
        self.state_directory = directory.with_suffix(".state")
        self.group_id = ""
        self.key = ""
        self.binary = binary
        self._transport = transport
        self._recorder = recorder
        self._endpoint: tuple[str, str] | None = None
        self.start_process()

    def start_process(self) -> None:
        start = self._recorder.get_time()
        options = ["--supervised", f"--data-dir={self.directory}", f"--transport={self._transport}"]
        pipe = subprocess.PIPE
        environment = {**os.environ, "HUDDLE_STATE_DIR": str(self.state_directory)}
        # The node inherits an ignored SIGXFSZ and logs to a pipe, so RLIMIT_FSIZE only fails its writes to the store.
        self.process = subprocess.Popen(
            [self.binary, "node", *options],
            stdin=pipe,
            stdout=pipe,
            stderr=pipe,
            bufsize=0,
            restore_signals=False,
            env=environment,
        )
        threading.Thread(target=self._copy_log, args=[self.process.stderr], daemon=True).start()
        if not self.process.stdout or self.process.stdout.readline() != b"ready\n":
            raise ChildProcessError(f"node {self.index} did not start; see {self.directory}.log")
        address = urlsplit((self.directory / "api-url").read_text()).netloc
        self._recorder.append_record("start", self.index, start, {}, {})
        self._endpoint = (address, (self.directory / "api-token").read_text())

    def stop_process(self, signal_number: int) -> None:
        # Another process may bind the port once the node has exited.
        self._endpoint = None
        start, earlier_status = self._recorder.get_time(), self.process.poll()
        self.process.send_signal(signal_number)
        self.process.wait()
        response = {"earlier_exit_status": earlier_status}
        self._recorder.append_record("stop", self.index, start, {"signal": signal_number}, response)

    def get_store_path(self) -> Path:
        return self.directory / "groups" / f"{self.group_id}.redb"

    def delete_all_but_key(self, is_state_deleted: bool) -> None:
        """Empties the data directory of a stopped node except for its key."""
        key_path = self.directory / "identity.key"
        saved_path = key_path.rename(self.directory.with_suffix(".key"))
        shutil.rmtree(self.directory)
        self.directory.mkdir(mode=0o700)
        saved_path.rename(key_path)
        if is_state_deleted:
            shutil.rmtree(self.state_directory)

    def call_api(self, operation: str, path: str, request: Json | None = None) -> Json:
        """Calls `path`, which is below the group's route unless it starts with `/v1`.

        The method is the `method` of `request`. It defaults to PUT if `request` has a `body`, and otherwise to GET.
        """
        start, request = self._recorder.get_time(), request or {}
        try:
            with self._open_response(path, request.get("body"), request.get("method")) as stream:
                response = parse_response(stream.read())
        except CONNECTION_ERRORS as error:
            response = create_error("no_response", repr(error))
        self._recorder.append_record(operation, self.index, start, {"path": path, **request}, response)
        return response

    def run_command(self, operation: str, arguments: list[str], request: Json | None = None) -> Json:
        """Runs `huddle` with `arguments`, and returns its JSON output with an added `exit_status`."""
        start = self._recorder.get_time()
        command = [str(self.binary), *arguments, "--json", f"--data-dir={self.directory}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        response = parse_response(result.stdout) if result.stdout else create_error("no_output", result.stderr)
        response["exit_status"] = result.returncode
        self._recorder.append_record(operation, self.index, start, {"command": arguments, **(request or {})}, response)
        return response

    def stream_entries(self, scope: str, cursor: int) -> int:
        """Records streamed entries until the connection ends, and returns the cursor that resumes the stream."""
        with suppress(*CONNECTION_ERRORS), self._open_response(f"/stream?scope={scope}&cursor={cursor}") as stream:
            for line in stream:
                if line.endswith(b"\n") and (entry := json.loads(line).get("entry")):
                    time = self._recorder.get_time()
                    self._recorder.append_record("stream", self.index, time, {"scope": scope}, entry)
                    cursor = entry["position"] + 1
        return cursor

    @contextmanager
    def _open_response(
        self, path: str, body: Json | None = None, method: str | None = None
    ) -> Iterator[http.client.HTTPResponse]:
        if not (endpoint := self._endpoint):
            raise ConnectionRefusedError(f"node {self.index} is stopped")
        address, token = endpoint
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        default_method, content = ("PUT", json.dumps(body)) if body else ("GET", None)
        route = path if path.startswith("/v1") else f"/v1/groups/{self.group_id}{path}"
        with closing(http.client.HTTPConnection(address, timeout=HTTP_TIMEOUT_SECONDS)) as connection:
            connection.request(method or default_method, route, content, headers)
            yield connection.getresponse()

    def _copy_log(self, source: IO[bytes]) -> None:
        with self.directory.with_suffix(".log").open("ab", buffering=0) as log:
            shutil.copyfileobj(source, log)
