# Build from the root of an unpacked release archive:
#   docker build --file deploy/Dockerfile --tag modelpool:VERSION .
#   docker build --file deploy/Dockerfile --tag modelpool:VERSION-python --target python .
FROM eclipse-temurin:25-jdk-noble AS base
# A container that is not root gets an added capability only through a file that has it too.
RUN apt-get update && apt-get install --yes --no-install-recommends libcap2-bin tini && rm -r /var/lib/apt/lists \
  && cp /usr/bin/setpriv /usr/local/bin/setpriv-nice && setcap cap_sys_nice,cap_ipc_lock=p /usr/local/bin/setpriv-nice
# Only the installation: keys and tokens may lie in the same directory. Dockerfile.dockerignore lists the same paths.
COPY bin /opt/modelpool/bin
COPY conf /opt/modelpool/conf
COPY lib /opt/modelpool/lib
COPY BUILD COMMIT /opt/modelpool/
ENV PATH=/opt/modelpool/bin:$PATH MODELPOOL_DATA_DIR=/var/lib/modelpool MODELPOOL_HOST=0.0.0.0
RUN useradd --system --uid 10001 modelpool && install --directory --owner modelpool /var/lib/modelpool /opt/modelpool/cache
USER 10001
RUN modelpool train
# Process 1 must reap the orphans of killed model processes. tini passes SIGTERM to the node alone.
ENTRYPOINT ["tini", "--", "modelpool"]

# For Python models that bring no environment of their own.
FROM base AS python
USER root
RUN apt-get update && apt-get install --yes --no-install-recommends python3 python3-numpy && rm -r /var/lib/apt/lists
USER 10001

# The last stage is the default.
FROM base
