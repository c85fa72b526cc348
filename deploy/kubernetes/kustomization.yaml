# See docs/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - upwell.yaml
configMapGenerator:
  - name: upwell-scripts
    files: [start, found]
images:
  - name: upwell
    newName: upwell # Where you pushed your image.
    newTag: 0.4.0
