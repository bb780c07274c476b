# A peer that sees nothing of your machine but its own volume:
#
#   podman build -t swarmgrad .      (or docker build -f Containerfile)
#   podman run -i --name swarmgrad -v swarmgrad:/peer --read-only --tmpfs /tmp --cap-drop all \
#       --stop-timeout 150 swarmgrad join - < invitation.txt

FROM docker.io/library/python:3.12 AS build
COPY pyproject.toml setup.py README.md LICENSE /source/
COPY src /source/src
RUN python -m venv /opt/swarmgrad && /opt/swarmgrad/bin/pip install --no-cache-dir "/source[hf]"

FROM docker.io/library/python:3.12-slim
# Triton compiles a module in C when it first uses a GPU.
RUN apt-get update && apt-get install -y --no-install-recommends gcc libc6-dev && rm -r /var/lib/apt/lists/*
RUN useradd --create-home --home-dir /peer peer
COPY --from=build /opt/swarmgrad /opt/swarmgrad
USER peer
VOLUME /peer
ENTRYPOINT ["/opt/swarmgrad/bin/swarmgrad"]
CMD ["join"]
