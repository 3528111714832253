apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: modelpool
resources: [store.yaml, controller.yaml, gateway.yaml, worker.yaml]
images:
  - {name: modelpool, newName: registry.example.com/modelpool, newTag: 0.4.0}
