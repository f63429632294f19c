// Package imports checks the direction of the imports between the product's packages.
package imports
