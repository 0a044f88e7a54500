# From the repository's root: docker build -t tidewater -f deploy/Dockerfile .
FROM maven:3.9-eclipse-temurin-25 AS build
WORKDIR /source
COPY . .
RUN mkdir /opt/tidewater && tar -xzf "$(scripts/tarball)" -C /opt/tidewater --strip-components=1

FROM eclipse-temurin:25-jre
COPY --from=build /opt/tidewater /opt/tidewater
RUN ln -s /opt/tidewater/tidewater /usr/local/bin/tidewater \
    && useradd --uid 7400 --no-create-home tidewater \
    && install -d -o 7400 -m 700 /var/lib/tidewater
USER 7400
VOLUME /var/lib/tidewater
EXPOSE 7400 7401
ENTRYPOINT ["tidewater"]
CMD ["server", "--data", "/var/lib/tidewater/data", "--config", "/etc/tidewater/node.conf"]
