FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /reweave ./cmd/reweave

FROM debian:stable-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /reweave /usr/local/bin/reweave
COPY deploy/kubernetes/start.sh /usr/local/bin/reweave-start
USER 7400:7400
EXPOSE 7400 9400
ENTRYPOINT ["reweave"]
